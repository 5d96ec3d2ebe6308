"""What the warehouse has of a day's takings, and what it tells PostgreSQL."""

from pathlib import Path

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, run, until
from cases.rig.postgres import Postgres
from cases.test_warehouse import feed, words
from pytest import mark


@mark.bug("money-5")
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

    def is_right_or_says_why_not() -> bool:
        ran = run(*words(postgres, gateway), "--once")
        return saturday() == counted or not ran.worked or bool(ran.said)

    expect(eventually(is_right_or_says_why_not, 10, 1), f"Saturday took {counted}, and with no warning the warehouse says {saturday()}")


@mark.bug("money-9")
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
