"""The stream in pages, a gateway that only reads, and `seamline warehouse` on a real PostgreSQL."""

import contextlib
import json
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from pytest import mark

from cases.rig import BEER, FRIDAY, NEW, Cluster, Gateway, Refused, eventually, expect, run, spawn, sync, until
from cases.rig.postgres import Postgres

# More rows than a part of a delivery, or a page, takes.
SALES = int(os.environ.get("WAREHOUSE_SALES", 3000))
TAKINGS = """
    SELECT site, day, till, tender, sum(total) AS total, sum(tips) AS tips FROM seamline.takings GROUP BY 1, 2, 3, 4
    HAVING sum(total) <> 0 OR sum(tips) <> 0"""


def feed(cluster, site="north", name="feed"):
    return Gateway(cluster.address(200 + next(cluster.serial)), cluster.token(f"{site}-{name}", "follower", site), NEW, f"{site}-{name}")


def events(gateway, query):
    with contextlib.closing(gateway.send(f"/v1/changes?{query}")) as connection:
        yield from (json.loads(text[5:]) for text in connection.getresponse() if text.startswith(b"data:"))


def words(postgres, *gateways):
    return [NEW, "warehouse", "--postgres", postgres.url, *(f"--gateway=http://{it.address}={it.folder}/bearer-tokens" for it in gateways)]


def follow(postgres, *gateways):
    with open("warehouse.log", "a") as log:
        return spawn(*words(postgres, *gateways), stderr=log)


def matches(postgres, desks):
    """Whether the tables have each site's takings, as its servers count them."""
    counted = set()
    for site, desk in desks.items():
        for day in ("fri", "sat"):
            rows = desk.sync().ask("takings", site=site, day=day)["takings"]
            counted |= {(site, day, it["till"], it["tender"], it["total"], it["tips"]) for it in rows if it["total"] or it["tips"]}
    try:
        return set(map(tuple, postgres.rows(TAKINGS))) == counted
    except Refused:
        return False


def test_a_gateway_that_only_reads_starts_and_changes_nothing():
    cluster = Cluster()
    cluster.device("till").sell(1, BEER)
    gateway = feed(cluster)
    until(gateway.sales)
    assert gateway.call("/v1/orders/north/fri/main/1")[0] == 200
    sale = {"sale": "north/fri/main/1"}
    offer = sale | {"lines": [BEER]}
    for path, body in [("refunds", sale), ("erasures", sale), ("sales", offer), ("reservations", offer)]:
        status, answer = gateway.call(f"/v1/{path}", body)
        assert status == 422 and "only reads" in answer["error"]["message"], answer


def test_pages_add_up_to_one_state_although_sales_change_meanwhile():
    cluster = Cluster()
    desk = cluster.device("supervisor")
    desk.sell_beers(range(SALES))
    desk.sync()
    gateway = feed(cluster)
    stream = events(gateway, "pages=true")
    pages = [next(stream)]
    desk.ask("refund", sale=pages[0]["sales"][0]["sale"])
    desk.sell("last", BEER)
    until(lambda: len(gateway.sales()) == SALES + 1)
    while not (pages[-1]["whole"] and any("/last~" in it["sale"] for page in pages for it in page["sales"])):
        pages.append(next(stream))

    assert not pages[0]["whole"] and [page["reset"] for page in pages] == [True] + [False] * (len(pages) - 1)
    assert all(page["whole"] == bool(page["token"]) and len(page["sales"]) < 1500 for page in pages)
    assert sum(len(page["sales"]) for page in pages) < SALES * 1.1
    assert {it["sale"]: it for page in pages for it in page["sales"]} == {it["sale"]: it for it in gateway.sales()}

    # A start reads every row again, in parts, and finds none changed.
    gateway.stop()
    gateway.start()
    assert next(events(gateway, f"pages=true&after={pages[-1]['token']}"))["sales"] == []
    assert not list(gateway.folder.glob("*.parts"))


def test_postgresql_matches_the_takings_through_kills_an_erasure_and_an_archive():
    cluster = Cluster(south=[1, 2, 3])
    postgres = Postgres(cluster.network.host)
    desks = {site: cluster.device("supervisor", f"{site}-desk", site) for site in ("north", "south")}
    north, south = desks.values()
    offline = cluster.device("supervisor", "offline")
    offline.ask("watch", prefix="order/fri/late/")
    offline.sell_beers(range(1), "late")
    north.sell_beers(range(SALES // 2), tender="cash")
    split = {"tenders": [{"tender": "cash", "amount": 333}, {"tender": "card'; DROP"}], "tip": 77, "discount": 1}
    pies = BEER | {"item": "pie", "price": 700, "count": 3, "tax_rate": 20}
    for desk in desks.values():
        desk.sell("ada", pies, day="sat", customer={"name": "Ada\0Byron"}, **split)
    sync(north, south, offline)
    offline.offline().ask("refund", sale="north/fri/late/0")
    gateways = [feed(cluster, site) for site in desks]

    with ThreadPoolExecutor() as pool:
        selling = pool.submit(north.sell_beers, range(SALES // 2, SALES), tender="card")
        for life_s in (0.05, 0.2, 0.5, 1):
            follower = follow(postgres, *gateways)
            time.sleep(life_s)
            follower.kill()
            follower.wait()
        follower = follow(postgres, *gateways)
        cluster.restart(1)
        postgres.crash()
        postgres.start()
        gateways[0].process.kill()
        gateways[0].process.wait()
        gateways[0].start()
        selling.result()
    north.sync()
    south.ask("refund", sale="north/fri/main/0", tender="cash", day="fri")
    north.ask("correct", sale="north/sat/main/ada", tender="voucher")
    until(lambda: matches(postgres, desks), 0.5)
    assert "Byron" not in run(postgres.programs / "pg_dump", "-d", postgres.url).must()
    pie_lines = postgres.rows("SELECT count, total, tax FROM seamline.lines WHERE item = 'pie' ORDER BY sale, line")
    assert pie_lines == [[2, 1400, 233], [1, 699, 117]] * 2

    cluster.must("erase", "south/sat/main/ada")
    cluster.must("archive", "fri.archive", *FRIDAY)
    offline.online().sync()
    until(lambda: postgres.rows("SELECT * FROM seamline.archived_days") and matches(postgres, desks), 0.5)
    assert postgres.rows("SELECT * FROM seamline.archived_days") == [["north", "fri", False]]
    assert postgres.rows("SELECT count(*) FROM seamline.orders") == [[SALES + 3]]
    print("The gateway's", *(it for it in Path(f"/proc/{gateways[0].process.pid}/status").read_text().splitlines() if "VmHWM" in it))

    # A gateway that has lost its record sends a reset, which lacks the archived day.
    follower.terminate()
    assert follower.wait() == 0
    gateways[0].stop()
    for file in gateways[0].folder.glob("changes.db*"):
        file.unlink()
    gateways[0].start()
    assert "may lack" in run(*words(postgres, *gateways), "--once").must()
    assert matches(postgres, desks)


def test_a_reset_marks_the_sales_that_a_restore_lost():
    cluster = Cluster()
    postgres, desk = Postgres(cluster.network.host), cluster.device("supervisor")
    desk.sell("kept", BEER)
    desk.sync()
    backup = cluster.backup()
    desk.sell("lost", BEER)
    desk.sync().close()
    gateway = feed(cluster)
    run(*words(postgres, gateway), "--once").must()
    assert postgres.rows("SELECT sum(total) FROM seamline.takings") == [[1000]]

    gateway.stop()
    shutil.rmtree(gateway.folder)
    cluster.restore(backup)
    cluster.accept_losses("supervisor", "north-feed")
    run(*words(postgres, feed(cluster)), "--once").must()
    assert postgres.rows("SELECT sum(total) FROM seamline.takings") == [[500]]
    for table in ("orders", "lines", "payments"):
        marks = postgres.rows(f"SELECT sale LIKE '%/lost~%' AS is_it, lost FROM seamline.{table} ORDER BY 1")
        assert marks == [[False, False], [True, True]]


def test_mistakes_end_the_follower_with_their_reason():
    cluster = Cluster()
    postgres, gateway = Postgres(cluster.network.host), feed(cluster)
    command = words(postgres, gateway)
    Path("wrong").write_text("x" * 40)
    for mistake, reason in [
        ([*command, command[-1]], "give one for each site"),
        ([*command[:-1], f"--gateway=http://{gateway.address}=wrong"], "does not take the last token in wrong"),
        ([*command[:-1], f"--gateway=http://{gateway.address}=missing"], "cannot read a bearer token from missing"),
        ([*command[:-1], f"--gateway={gateway.address}=wrong"], "is no gateway's URL"),
        ([*command[:3], f"{postgres.url}-other", command[-1]], "cannot connect to PostgreSQL"),
    ]:
        ran = run(*mistake)
        assert not ran.worked and reason in ran.said, ran.said


def test_a_gateway_that_is_behind_the_servers_does_not_pass_for_the_present():
    cluster = Cluster()
    postgres, gateway = Postgres(cluster.network.host), feed(cluster)
    cluster.kill()
    until(lambda: not gateway.is_ready())
    ran = run(*words(postgres, gateway), "--once")
    assert not ran.worked and "it is waiting for" in ran.said, ran.said


@mark.fixed("restored-day")
def test_a_day_that_a_restore_has_brought_back_is_no_longer_listed_as_archived() -> None:
    cluster = Cluster()
    postgres, desk = Postgres(cluster.network.host), cluster.device("supervisor")
    desk.sell("friday", BEER)
    desk.sell("saturday", BEER, day="sat")
    desk.sync()
    gateway = feed(cluster)
    run(*words(postgres, gateway), "--once").must()
    cluster.must("archive", "fri.archive", *FRIDAY)
    backup = cluster.backup()
    cluster.must("archive", "sat.archive", "--site", "north", "--day", "sat", "--past", "sat")

    def archived_days() -> list[str]:
        run(*words(postgres, gateway), "--once")
        return [day for day, in postgres.rows("SELECT day FROM seamline.archived_days ORDER BY day")]

    until(lambda: archived_days() == ["fri", "sat"], 0.5)
    cluster.restore(backup)
    cluster.accept_losses()
    until(lambda: any("/sat/" in it["sale"] for it in gateway.sales()), 0.5)
    expect(eventually(lambda: archived_days() == ["fri"], 20, 0.5), "Saturday is in the cluster, and is listed as archived")
    assert postgres.rows("SELECT sum(total) FROM seamline.takings") == [[1000]]

    # A gateway that stops following a day drops its marker too.
    gateway.stop()
    gateway.start("--days", "sat")
    assert archived_days() == ["fri"]
