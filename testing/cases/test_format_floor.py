"""No program of format 33 or 34 is served, and nothing that one has stored is lost."""

import hashlib
import subprocess
import time

from pytest import mark

from cases.rig import BEER, ENTRY, NEW, OLD, V34, V35, Cluster, Device, Refused, eventually, expect, line, result, seat, sync, until

each_release = mark.parametrize("release", [OLD, V34], ids=["33", "34"])
RAISE = ["--raise-format"]


def trade(release, **layout):
    """A cluster of that release, whose till has delivered a sale of A1 and holds A2."""
    cluster = Cluster(binary=release, **layout)
    cluster.office(arena=["A1", "A2", "A3"]).close()
    till = cluster.device("member", "till")
    sales = {till.sell(1, seat("A1"))["sale"]}
    till.hold("arena", seats=["A2"])
    return cluster, till.sync(), sales


def expect_to_trade_on(cluster, till, sales):
    sales.add(till.sell(2, seat("A2"))["sale"])
    sales.add(till.update().sync().sell(3, seat("A3"))["sale"])
    till.sync()
    expect(cluster.confirmed() == sales, f"the books have {cluster.confirmed()}")
    expect(result(till.offer(4, seat("A1"))) == "seat_taken", "a seat that was sold before the raise is not taken")
    formats = {cluster.status(number)["formats"]["current"] for number in cluster.servers}
    expect(formats == {35} and not cluster.alarms(), f"the formats are {formats}, and the alarms {cluster.alarms()}")


def contents(folder):
    return {path: hashlib.sha256(path.read_bytes()).digest() for path in folder.rglob("*") if path.is_file()}


@each_release
def test_an_old_app_is_kept_out_sells_offline_and_delivers_everything_once_it_is_updated(release):
    cluster = Cluster.for_old_apps()
    office, gate = cluster.office(cap=10), cluster.gate()
    till = cluster.device("member", "till", binary=release)
    till.hold("cap", count=5)
    sales = {till.sell("early", line("cap"))["sale"]}
    till.sync()
    cluster.upgrade()

    expect(eventually(lambda: "release" in (till.status("last_error") or ""), 60), f"the app is told: {till.status('last_error')}")
    ticket, pending = till.sell("ticket", ENTRY, codes=True), till.pend("pending", line("cap", count=5))
    sales |= {ticket["sale"], pending, till.sell("beer", BEER)["sale"]}
    expect(not till.syncs(5) and not till.status("server") and len(cluster.confirmed()) == 1, "a server takes the old app")
    expect(gate.scan(ticket) == "admitted", "the old app's ticket does not admit")
    holder = till.status("holder")

    till.update()
    expect(till.heard("ready", restored=False) and till.status("holder") == holder, "the updated app is taken for a restored one")
    expect(till.settlement(pending)["outcome"] == "confirmed", "its pending sale is declined")
    sync(till, office)
    expect(cluster.confirmed() == sales, f"the books have {cluster.confirmed()}")
    expect(eventually(lambda: office.ask("stock", item="cap")["items"][0]["sold"] == 6, 30), "its caps are not booked once each")
    expect(not cluster.alarms(), f"the alarms are {cluster.alarms()}")


@each_release
def test_an_old_app_does_not_enrol_and_leaves_its_token_to_the_updated_one(release):
    cluster = Cluster()
    token, till = cluster.token("till", "till"), Device("till", binary=release)
    try:
        till.open("--token", token)
        expect(False, "the old app has enrolled")
    except Refused:
        till.binary = NEW
    sale = till.open("--token", token).sell(1, BEER)["sale"]
    expect(till.syncs() and cluster.confirmed() == {sale}, "the updated app does not deliver")


@each_release
def test_old_data_is_refused_unchanged_until_the_flag_raises_it_once_and_for_all(release):
    cluster, till, sales = trade(release)
    cluster.kill()
    server = cluster.servers[1]
    before = contents(server.data)
    cluster.install()
    cluster.start(1)
    expect(server.process.wait(120) and "--raise-format" in open(server.log).read(), "old data is not refused, with the way out")
    expect(contents(server.data) == before, "the refusal has changed the data")

    cluster.raise_format()
    cluster.restart()
    backup = cluster.backup()
    cluster.kill(1)
    before = contents(server.data)
    cluster.install(release)
    cluster.start(1)
    expect(server.process.wait(120), "the old release opens raised data")
    expect(contents(server.data) == before, "the old release has changed raised data")
    restored = cluster.command("restore", backup, "--into", "restored")
    expect(not restored.worked and "has format 35" in restored.said, f"the old release restores a later backup: {restored.said}")
    expect(not cluster.command("backup", "mislabelled.backup").worked, "the old release backs up a raised cluster")
    cluster.update()
    expect_to_trade_on(cluster, till, sales)


@each_release
def test_a_raise_that_is_killed_half_way_ends_when_it_is_repeated(release):
    """Each round kills two servers at a later point after their stamps have changed. The third is raised only at the end."""
    cluster, till, sales = trade(release)
    cluster.kill()
    cluster.install()
    for wait_s in (0, 0.01, 0.03, 0.1, 0.3, 1):
        cluster.start(1, 2, flags=RAISE)
        until(lambda: "format 35" in (cluster.servers[1].data / "stamp").read_text(), 0.001)
        time.sleep(wait_s)
        cluster.kill(1, 2)
    cluster.raise_format()
    expect_to_trade_on(cluster, till, sales)


@each_release
def test_a_server_that_is_raised_late_is_no_peer_until_then_and_loses_nothing(release):
    """Servers 3 and 4 run on with the old release. They take a sale, and its till is never heard of again."""
    cluster, till, sales = trade(release, is_proxied=True, spares=[4])
    late = cluster.device("member", "late")
    till.offline()
    cluster.kill(1, 2)
    cluster.install()
    cluster.start(1, 2, flags=RAISE)
    until(lambda: cluster.serves(1, 2))
    sales.add(late.sell("late", BEER)["sale"])
    assert late.delivers()
    late.kill()
    peers = [peer for peer in cluster.status(1)["peers"] if peer["silent_ms"] is not None]
    expect(len(peers) == 1, f"server 1 has heard from {peers}")

    cluster.kill(3, 4)
    cluster.start(3, 4, flags=RAISE)
    cluster.wait_until_well()
    expect_to_trade_on(cluster, till, sales)


def test_a_finalize_that_the_last_release_left_half_done_ends_with_the_raise():
    cluster, till, sales = trade(V34)
    cluster.upgrade(V35)
    finalize = cluster.begin("cluster", "finalize", stdout=subprocess.PIPE)
    assert finalize.stdout.readline(), "finalize did not take its first step"
    finalize.kill()
    cluster.raise_format()
    expect_to_trade_on(cluster, till, sales)
