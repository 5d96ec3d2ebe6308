"""What the warehouse has of a day's takings, and what it tells PostgreSQL."""

from pathlib import Path

from cases.rig import BEER, CONTROL, Cluster, Device, eventually, expect, run, until
from cases.rig.postgres import Postgres
from cases.rig.warehouse import total
from cases.test_warehouse import feed, words
from pytest import mark


@mark.fixed("money-5")
def test_the_warehouse_has_a_followed_days_refund_of_an_earlier_days_order() -> None:
    cluster = Cluster()
    postgres, desk, gateway = Postgres(cluster.network.host), cluster.device("supervisor"), feed(cluster)
    sale = desk.sell("friday", BEER | {"count": 3}, tender="cash")["sale"]
    desk.sync()
    until(lambda: run(*words(postgres, gateway), "--once").worked and postgres.rows("SELECT sale FROM seamline.orders"))

    gateway.stop()
    gateway.start(*([] if CONTROL else ["--days", "sat"]))
    desk.ask("refund", sale=sale, day="sat", tender="cash")
    desk.sell("saturday", BEER | {"count": 4}, day="sat", tender="cash")
    counted = desk.sync().ask("takings", site="north", day="sat")["total"]
    assert counted == 2000 - 1500
    until(lambda: any("/sat/" in it["sale"] for it in gateway.sales()))

    def saturday() -> object:
        return postgres.rows("SELECT sum(total) FROM seamline.takings WHERE day = 'sat'")[0][0]

    run(*words(postgres, gateway), "--once").must()
    expect(saturday() == counted, f"Saturday took {counted}, and the warehouse says {saturday()}")

    # The refund then comes with its order too.
    gateway.stop()
    gateway.start()
    run(*words(postgres, gateway), "--once").must()
    assert saturday() == counted and total(postgres) == 2000


@mark.fixed("money-5")
def test_the_warehouse_has_a_refund_of_an_order_that_no_gateway_follows() -> None:
    cluster = Cluster(south=[1, 2, 3])
    postgres, till, desk = Postgres(cluster.network.host), cluster.device("till"), cluster.device("supervisor", "desk", "south")
    sale = till.sell(1, BEER)["sale"]
    till.sync()
    desk.sync().ask("refund", sale=sale, tender="cash")
    desk.sync()
    run(*words(postgres, feed(cluster, "south")), "--once").must()
    expect(postgres.rows("SELECT site, total FROM seamline.takings") == [["south", -500]], "south's takings lack its refund")


@mark.fixed("booth-9")
def test_the_warehouse_books_a_refund_of_another_sites_order_to_the_till_that_paid_it() -> None:
    cluster = Cluster(south=[1, 2, 3])
    postgres, feeds, till = Postgres(cluster.network.host), [feed(cluster), feed(cluster, "south")], cluster.device("till")
    # The second is the first one's replacement.
    for number in range(2):
        sale = till.sell(number, BEER)["sale"]
        till.sync()
        desk = Device(f"desk-{number}").open("--token", cluster.token(f"desk-{number}" if CONTROL else "desk", "supervisor", "south"))
        desk.sync().sell(number, BEER | {"count": 2})
        desk.ask("refund", sale=sale)
        desk.sync()
    counted = sorted([it["till"], it["total"]] for it in desk.ask("takings", site="south", day="fri")["takings"])

    def stored() -> list[object]:
        run(*words(postgres, *feeds), "--once").must()
        return sorted(postgres.rows("SELECT till, total FROM seamline.takings WHERE site = 'south'"))

    expect(eventually(lambda: stored() == counted, 40, 2), f"the servers count {counted}, and the warehouse {stored()}")


@mark.fixed("money-9")
def test_an_erased_customer_is_in_no_file_of_the_warehouses_postgresql() -> None:
    cluster = Cluster()
    postgres, desk, gateway = Postgres(cluster.network.host), cluster.device("supervisor"), feed(cluster)
    postgres.crash()
    # A log of slow statements has the same, for each page that takes long enough.
    postgres.start(*([] if CONTROL else ["-c", "log_statement=all"]))
    sale = desk.sell(1, BEER, customer={"name": "Ada Lovelace"})["sale"]
    desk.ask("note", sale=sale, text="needs a wheelchair")
    desk.sync()
    until(lambda: any(it["order"]["notes"] for it in gateway.sales()))
    run(*words(postgres, gateway), "--once").must()
    assert postgres.rows("SELECT sale FROM seamline.orders") == [[sale]]

    cluster.must("erase", sale)
    log = Path("postgres.log").read_text()
    kept = [text for text in ("Ada Lovelace", "needs a wheelchair") if text in log]
    expect(not kept, f"the erasure has succeeded, and PostgreSQL's log still has {kept}")
