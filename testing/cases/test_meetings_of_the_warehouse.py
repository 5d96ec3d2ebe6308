"""The warehouse and a device's SQL, where payments meet an archive, a restore, a revocation, a lost region and an upgrade."""

from pytest import mark

from cases.rig import BEER, CONTROL, FRIDAY, NEW, V35, Cluster, Device, Gateway, eventually, expect, run, sync, until
from cases.rig.postgres import Postgres
from cases.test_regions import FLAG, GIVE_UP, SURVIVORS, three_regions
from cases.test_warehouse import TAKINGS, feed, follow, matches, words

PIES = BEER | {"item": "pie", "price": 700, "count": 3, "tax_rate": 20}
SPLIT = {"tenders": [{"tender": "cash", "amount": 300}, {"tender": "card"}], "tip": 70}


def desk_with_books(cluster: Cluster) -> Device:
    desk = cluster.device("supervisor", "desk")
    desk.ask("declare_books")
    return desk


def expect_takings(postgres: Postgres, desk: Device, total: int, tips: int) -> None:
    """The warehouse, the desk's SQL and the servers all come to these sums."""
    def sums() -> list[object]:
        own = desk.sync().ask("sql", sql="SELECT sum(amount) - sum(tip), sum(tip) FROM payments")["rows"]
        return [own, matches(postgres, {"north": desk})]

    expect(eventually(lambda: sums() == [[[total, tips]], True], 120, 0.5), f"{sums()} {postgres.rows(TAKINGS)}")


def sales_in(postgres: Postgres) -> list[str]:
    return sorted(id for [id] in postgres.rows("SELECT split_part(split_part(sale, '/', 4), '~', 1) FROM seamline.orders WHERE NOT lost"))


def catch_up(postgres: Postgres, gateway: Gateway, desk: Device) -> None:
    until(lambda: run(*words(postgres, gateway), "--once").worked and matches(postgres, {"north": desk}), 0.5)


@mark.fixed("archived-again")
@mark.parametrize("absence", ["stopped", "cut off"])
def test_the_warehouse_keeps_a_sale_whose_day_was_restored_and_archived_again_unseen(absence: str) -> None:
    cluster = Cluster(is_proxied=True)
    postgres, desk, gateway = Postgres(cluster.network.host), cluster.device("supervisor"), feed(cluster)
    gateway.stop()
    gateway.start(*cluster.network.proxy("feed"))
    follow(postgres, gateway)
    desk.sell("early", BEER)
    until(lambda: matches(postgres, {"north": desk}), 0.5)
    backup = cluster.backup()
    cluster.must("archive", "first.archive", *FRIDAY)
    desk.sell("late", BEER)
    until(lambda: matches(postgres, {"north": desk}), 0.5)

    if absence == "stopped":
        gateway.stop()
    else:
        cluster.network.split({"feed"}, {1, 2, 3})
    if not CONTROL:
        cluster.restore(backup)
        cluster.accept_losses("north-feed")
    desk.sell("unseen", BEER)
    desk.sync()
    cluster.must("archive", "second.archive", *FRIDAY)
    desk.sell("next", BEER, day="sat")
    cluster.network.split()
    if absence == "stopped":
        gateway.start()
    until(lambda: "next" in sales_in(postgres), 0.5)
    expect({"early", "late"} <= set(sales_in(postgres)), "the warehouse has deleted a sale that was archived")
    expect(postgres.rows("SELECT day, may_lack_sales FROM seamline.archived_days") == [["fri", True]], "it hides that it lacks a sale")


def test_corrections_and_a_void_count_once_after_an_archive_and_out_of_quarantine() -> None:
    cluster = Cluster()
    postgres, desk, till = Postgres(cluster.network.host), desk_with_books(cluster), cluster.device("cashier")
    follow(postgres, feed(cluster))
    first, last = till.sell(1, PIES, **SPLIT)["sale"], till.sell(2, BEER, tender="card", tip=33)["sale"]
    till.sync().offline()
    expect_takings(postgres, desk, 2600, 103)
    till.ask("correct", sale=first, tender="voucher", tip=5)
    till.ask("void", sale=last)
    cluster.must("archive", "first.archive", *FRIDAY)
    cluster.must("cluster", "revoke", "north/cashier")
    till.online()
    until(lambda: not till.status("unreceived_groups"))
    expect_takings(postgres, desk, 2600, 103)
    cluster.must("cluster", "accept", "north/cashier")
    expect_takings(postgres, desk, 2100, 5)


def test_a_restore_takes_a_lost_tills_payments_from_a_gateway_and_tables_that_outlive_it() -> None:
    cluster = Cluster()
    postgres, desk = Postgres(cluster.network.host), desk_with_books(cluster)
    till, lost, gateway = cluster.device("cashier"), cluster.device("supervisor", "lost"), feed(cluster)
    follower = follow(postgres, gateway)
    sale = till.sell(1, PIES, customer={"name": "Ada"}, **SPLIT)["sale"]
    till.sync()
    backup = cluster.backup()
    lost.sync().ask("refund", sale=sale, places=[1], tender="cash")
    lost.sell(2, PIES, **SPLIT)
    till.ask("correct", sale=sale, tip=1)
    sync(till, lost)
    lost.kill()
    cluster.must("erase", sale)
    expect_takings(postgres, desk, 3500, 71)

    follower.kill()
    cluster.restore(backup)
    worked, said = run(*words(postgres, gateway), "--once")
    expect(not worked and "it is waiting for" in said, "the books from before the restore pass for the present")
    cluster.accept_losses("lost")
    follow(postgres, gateway)
    expect_takings(postgres, desk, 2100, 1)
    expect(desk.ask("sql", sql="SELECT id, worth, customer FROM orders")["rows"] == [["1", 2100, "{}"]], "the desk's orders are stale")


def test_the_warehouse_follows_a_region_that_is_given_up_and_its_till_that_calls_late() -> None:
    cluster, late = three_regions()
    postgres, desk = Postgres(cluster.network.host), desk_with_books(cluster)
    till, gateway = cluster.device("cashier"), feed(cluster)
    gateway.stop()
    gateway.start(*cluster.network.proxy("feed"))
    follow(postgres, gateway)
    sale = till.sell(1, PIES, **SPLIT)["sale"]
    till.sync()
    cluster.network.split({1, 2, 3, "till", "cashier", "desk", "feed"}, SURVIVORS)
    late.sell(2, BEER)
    late.sync().offline()
    till.ask("correct", sale=sale, tender="voucher")
    till.sync()
    expect_takings(postgres, desk, 2600, 70)

    cluster.kill(1, 2, 3)
    cluster.network.split()
    till.ask("correct", sale=sale, tip=1)
    until(lambda: "tour" in cluster.leaders(*SURVIVORS) and not till.status("unreceived_groups"))
    assert "has not called" in cluster.command(*GIVE_UP).said
    worked, said = cluster.command("erase", sale)
    names_the_wait = "waits for the devices of region a" in said and "empty disk" not in said
    expect(not worked and names_the_wait, "an erasure passes over parked edits, or tells the operator to wipe them")
    cluster.must(*GIVE_UP, FLAG)
    assert till.syncs()
    expect_takings(postgres, desk, 2100, 1)
    assert late.online().syncs()
    expect_takings(postgres, desk, 2600, 1)


def test_the_warehouse_keeps_its_place_through_an_upgrade_that_is_rolled_back_once() -> None:
    cluster = Cluster(binary=V35)
    postgres, old, gateway = Postgres(cluster.network.host), cluster.device("supervisor", "old"), cluster.gateway()
    expect("upgrade that gateway" in run(*words(postgres, gateway), "--once").said, "an old gateway is not named as the cause")

    def change(binary: str) -> None:
        gateway.stop()
        gateway.binary = binary
        gateway.start()

    desk = cluster.device("supervisor", "desk", binary=NEW)
    desk.ask("declare_books")
    for number, binary in enumerate((NEW, V35, NEW)):
        sale = old.sell(number, BEER | {"count": 2}, tender="cash")["sale"]
        cluster.upgrade(binary)
        change(binary)
        old.sync().ask("refund", sale=sale, places=[1], tender="cash")
        gateway.sell(number, BEER, tender="card")
        old.sync()
        if binary == NEW:
            catch_up(postgres, gateway, desk)
        if number == 0:
            [[token]] = postgres.rows("SELECT token FROM seamline.sites")
    old.update().sync()
    cluster.must("cluster", "finalize")
    until(lambda: "error" not in desk.offer(9, PIES, **SPLIT), 0.5)
    follow(postgres, gateway)
    expect_takings(postgres, desk, 5100, 70)
    expect(not gateway.changes(f"pages=true&after={token}")[0]["reset"], "the stream has started over")
