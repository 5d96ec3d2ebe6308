"""The warehouse marks what a restore of the cluster lost, and deletes nothing."""

import shutil

from cases.rig import BEER, CONTROL, FRIDAY, Cluster, Gateway, eventually, expect, run, seat, until
from cases.rig.postgres import Postgres
from cases.rig.warehouse import execute, total
from cases.test_warehouse import feed, follow, words
from pytest import mark


def lost(postgres: Postgres, table: str) -> list[str]:
    """The ids of the sales of a table's marked rows."""
    return sorted(sale.split("/")[3].split("~")[0] for [sale] in postgres.rows(f"SELECT sale FROM seamline.{table} WHERE lost"))


def catch_up(postgres: Postgres, gateway: Gateway) -> None:
    until(lambda: run(*words(postgres, gateway), "--once").worked, 0.5)


@mark.fixed("N21")
@mark.parametrize("fate", ["live", "archived", "unfollowed"])
def test_a_lost_sale_and_a_lost_refund_are_marked_and_leave_the_takings(fate: str) -> None:
    cluster = Cluster()
    postgres, desk, gateway = Postgres(cluster.network.host), cluster.device("supervisor"), feed(cluster)
    kept = desk.sell("kept", BEER | {"count": 3})["sale"]
    desk.sync()
    backup = cluster.backup()
    desk.sell("gone", BEER)
    desk.ask("refund", sale=kept, places=[1], day="sat")
    desk.sync().close()
    catch_up(postgres, gateway)
    if fate == "archived":
        cluster.must("archive", "fri.archive", *FRIDAY)
    elif fate == "unfollowed":
        gateway.stop()
        gateway.start("--days", "sat")
    catch_up(postgres, gateway)
    assert total(postgres) == 1500

    cluster.restore(backup)
    cluster.accept_losses("supervisor")
    catch_up(postgres, gateway)
    if fate == "unfollowed":
        gateway.stop()
        gateway.start()
        catch_up(postgres, gateway)
    assert postgres.rows("SELECT count(*) FROM seamline.payments") == [[3]]
    assert [lost(postgres, it) for it in ("orders", "lines", "payments", "copies")] == [["gone"], ["gone"], ["gone", "kept"], ["kept"]]
    assert postgres.rows("SELECT day, total FROM seamline.takings") == [["fri", 1500]]


@mark.fixed("N21")
def test_a_lost_payment_for_an_archived_sale_is_marked() -> None:
    cluster = Cluster()
    postgres, desk, gateway = Postgres(cluster.network.host), cluster.device("supervisor"), feed(cluster)
    follow(postgres, gateway)
    desk.ask("watch", prefix="order/")
    sale = desk.sell("old", BEER)["sale"]
    desk.sync().offline().ask("refund", sale=sale)
    until(lambda: total(postgres) == 500)
    cluster.must("archive", "fri.archive", *FRIDAY)
    backup = cluster.backup()
    desk.online().sync().close()
    until(lambda: total(postgres) == 0)

    cluster.restore(backup)
    cluster.accept_losses("supervisor")
    expect(eventually(lambda: total(postgres) == 500, 60, 0.5), "the takings keep a refund that the servers have lost")
    assert postgres.rows("SELECT amount, lost FROM seamline.payments ORDER BY 1") == [[-500, True], [500, False]]


@mark.fixed("N21")
def test_a_mark_goes_when_a_late_till_brings_its_sale_back() -> None:
    cluster = Cluster()
    postgres, till, gateway = Postgres(cluster.network.host), cluster.device("till"), feed(cluster)
    follow(postgres, gateway)
    till.sync()
    backup = cluster.backup()
    till.sell("back", BEER)
    until(lambda: total(postgres) == 500)
    till.sync().offline()
    cluster.restore(backup)
    cluster.accept_losses("till")
    until(lambda: total(postgres) == 0, 0.5)
    assert lost(postgres, "orders") == ["back"]

    till.online()
    until(lambda: total(postgres) == 500, 0.5)
    for table in ("orders", "lines", "payments"):
        assert postgres.rows(f"SELECT lost FROM seamline.{table}") == [[False]]


@mark.fixed("N21")
def test_a_lost_sale_of_a_days_second_archive_is_marked() -> None:
    cluster = Cluster()
    postgres, till, gateway = Postgres(cluster.network.host), cluster.device("till"), feed(cluster)
    till.sell("kept", BEER)
    till.sync()
    catch_up(postgres, gateway)
    cluster.must("archive", "first.archive", *FRIDAY)
    till.sell("back", BEER)
    till.sync()
    backup = cluster.backup()
    till.sell("gone", BEER)
    till.sync().close()
    catch_up(postgres, gateway)
    if not CONTROL:
        cluster.must("archive", "second.archive", *FRIDAY)
    catch_up(postgres, gateway)

    cluster.restore(backup)
    cluster.accept_losses("till")
    catch_up(postgres, gateway)
    expect(total(postgres) == 1000, f"the servers count 1000, and the warehouse {total(postgres)}")
    assert lost(postgres, "orders") == lost(postgres, "payments") == ["gone"]


def test_a_pending_sale_that_settles_has_lost_nothing() -> None:
    cluster = Cluster()
    cluster.office(arena=["A1"])
    postgres, till, gateway = Postgres(cluster.network.host), cluster.device("till"), feed(cluster)
    follow(postgres, gateway)
    till.sync().offline()
    for id in (1, 2):
        till.offer(id, seat("A1"), pending=True)
    till.online()
    until(lambda: total(postgres) and postgres.rows("SELECT state FROM seamline.orders ORDER BY 1") == [["confirmed"], ["declined"]], 0.5)
    assert lost(postgres, "orders") == lost(postgres, "lines") == []


@mark.fixed("dumped-step")
def test_a_reset_marks_a_lost_sale_whatever_transaction_ids_a_dump_has_brought() -> None:
    cluster = Cluster()
    postgres, till, gateway = Postgres(cluster.network.host), cluster.device("till"), feed(cluster)
    catch_up(postgres, gateway)
    # Each row has the id of one of this database's next transactions, and the site has none of these sales.
    execute(postgres, """
        INSERT INTO seamline.orders (sale, site, day, stall, step)
        SELECT 'north/fri/main/' || n, 'north', 'fri', 'main', (pg_current_xact_id()::text::bigint + n)::text::xid8
        FROM generate_series(1, 50) n""")
    till.sell("real", BEER)
    till.sync()
    gateway.stop()
    shutil.rmtree(gateway.folder)
    catch_up(postgres, feed(cluster))
    left = postgres.rows("SELECT sale FROM seamline.orders it WHERE to_jsonb(it) ->> 'lost' IS DISTINCT FROM 'true'")
    expect(len(left) == 1, f"these outlasted a reset: {left}")
