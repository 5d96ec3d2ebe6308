"""A gateway that is behind its servers, or follows only some days, must not pass for the whole present."""

import os
import time

from cases.rig import BEER, CONTROL, Cluster, Refused, eventually, expect, run, until
from cases.rig.postgres import Postgres
from cases.rig.warehouse import total
from cases.test_warehouse import feed, follow, words
from pytest import mark


def orders_in(postgres: Postgres) -> int:
    return int(postgres.rows("SELECT count(*) FROM seamline.orders")[0][0])


@mark.fixed("booth-2")
def test_the_warehouse_ends_once_only_when_it_has_caught_up() -> None:
    cluster = Cluster(is_proxied=True)
    postgres, till, gateway = Postgres(cluster.network.host), cluster.device("till"), feed(cluster)
    gateway.stop()
    gateway.start(*cluster.network.proxy("feed"))
    if not CONTROL:
        cluster.network.throttle(lambda sender, receiver: receiver == "feed", 10_000)
    for id in range(60):
        till.sell(id, BEER, customer={"address": os.urandom(4000).hex()})
    till.sync()
    time.sleep(5)

    ran = run(*words(postgres, gateway), "--once")
    expect(not ran.worked or orders_in(postgres) == 60,
           f"5 s after 60 sales had their receipts, `--once` succeeded with {orders_in(postgres)} of them, and said {ran.said!r}")


@mark.fixed("booth-3")
def test_a_gateway_is_not_ready_while_a_recovery_keeps_every_sale_from_its_warehouse() -> None:
    cluster = Cluster()
    postgres, till, spare, gateway = Postgres(cluster.network.host), cluster.device("till"), cluster.device("till", "spare"), feed(cluster)
    follow(postgres, gateway)
    till.sell("before", BEER)
    till.sync()
    until(lambda: postgres.rows("SELECT to_regclass('seamline.orders')")[0][0] and orders_in(postgres))
    backup = cluster.backup()
    if not CONTROL:
        spare.close()
    cluster.restore(backup)
    till.sell("after", BEER)
    assert till.delivers()
    until(lambda: gateway.call("/v1/status")[1]["server"])

    def is_level_or_says_so() -> bool:
        return orders_in(postgres) == 2 or not gateway.is_ready()

    expect(eventually(is_level_or_says_so, 20, 1),
           f"/readyz is 200, the tables lack a received sale, and the gateway waits for {gateway.call('/v1/status')[1]['waiting_for']}")


@mark.fixed("booth-6")
def test_a_stream_has_no_half_of_a_sale_whatever_else_its_gateway_follows() -> None:
    cluster = Cluster()
    postgres, till, gateway = Postgres(cluster.network.host), cluster.device("till"), feed(cluster)
    till.sell(1, BEER)
    till.sync()
    until(lambda: run(*words(postgres, gateway), "--once").worked and orders_in(postgres))

    gateway.stop()
    try:
        gateway.start("--days", "sat", *([] if CONTROL else ["--follow", "order/"]))
    except Refused:
        return
    run(*words(postgres, gateway), "--once").must()
    takings = postgres.rows("SELECT sum(total) FROM seamline.takings WHERE day = 'fri'")[0][0]
    halves = [it["sale"] for it in gateway.sales() if it["order"] and not it["ledger"]]
    expect(takings == 500 and not halves, f"Friday took 500, the warehouse now says {takings}, and these have no ledger: {halves}")


@mark.fixed("booth-11")
def test_a_stream_says_that_a_day_which_is_no_longer_followed_had_changes_unsent() -> None:
    cluster = Cluster()
    postgres, till, gateway = Postgres(cluster.network.host), cluster.device("till"), feed(cluster)
    gateway.stop()
    gateway.start("--days", "fri")
    for id in (1, 2):
        till.sell(id, BEER)
        till.sync()
        until(lambda id=id: len(gateway.sales()) == id)
        # The warehouse is down, or between two runs, for the day's last sale.
        if id == 1 or CONTROL:
            run(*words(postgres, gateway), "--once").must()

    gateway.stop()
    gateway.start("--days", "sat")
    ran = run(*words(postgres, gateway), "--once")
    takings = postgres.rows("SELECT sum(total) FROM seamline.takings WHERE day = 'fri'")[0][0]
    expect(takings == 1000 or "day fri left" in ran.said, f"Friday took 1000, and with no warning the warehouse says {takings} for good")
    assert ran.worked and ("day fri left" in ran.said) != CONTROL and not postgres.rows("SELECT * FROM seamline.archived_days")
    assert postgres.rows("SELECT days FROM seamline.sites") == [[["sat"]]]

    gateway.stop()
    gateway.start("--days", "fri,sat")
    run(*words(postgres, gateway), "--once").must()
    assert total(postgres) == 1000
