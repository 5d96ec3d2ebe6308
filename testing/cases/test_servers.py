"""Servers that could serve, and do not."""

import random
import time
from pathlib import Path

from pytest import mark

from cases.rig import CONTROL, Cluster, Refused, eventually, expect, line, result, seat, until
from cases.rig.disks import noise

NORTH, SOUTH = [1, 2, 3], [4, 5, 6]


def is_southward(sender, receiver):
    return sender in NORTH and receiver in SOUTH


def write_rows(device, count, length):
    for first in range(0, count, 100):
        device.ask("commit", edits=[{"set": f"row/{first + number:05}", "value": noise(length)} for number in range(100)])
    assert device.syncs()


class Site:
    """A writer and a reader, which tell whether a site works."""

    def __init__(self, cluster, home):
        self.writer = cluster.device("member", "writer", home)
        self.reader = cluster.device("member", "reader", home)
        self.reader.ask("watch", prefix="probe/")

    def works(self, limit_s):
        key = f"probe/{time.monotonic_ns()}"
        group = self.writer.put(key)
        return eventually(lambda: self.writer.has_receipt(group) and self.reader.keys(key), limit_s)


@mark.fixed("core-1")
def test_a_server_that_takes_no_calls_does_not_stop_another_that_restarts():
    cluster = Cluster(is_proxied=True)
    site = Site(cluster, "north")
    cluster.kill(3)
    cluster.network.allow(lambda caller, server: server != 3 and not (CONTROL and caller == 3))
    cluster.start(3)
    time.sleep(4)
    assert site.works(180)
    cluster.kill(2)
    for number in range(30):
        site.writer.put(f"probe/{number}")
        time.sleep(0.1)
    cluster.start(2)
    expect(site.works(60) and eventually(lambda: cluster.serves(1, 2), 10), "servers 1 and 2 are in touch, and do not serve")


@mark.fixed("core-2")
def test_a_read_of_another_site_crosses_a_thin_link():
    """The link carries its 400 kB in 8 s. The control puts it between the reader and its own servers."""
    cluster = Cluster(is_proxied=True, regions="aaabbb", south=SOUTH)
    write_rows(cluster.device("member", "writer"), 1000, 376)
    reader, network = cluster.device("member", "reader", "south"), cluster.network

    def reads():
        return reader.attempt("fetch", scope="north", prefixes=["row/"], digest=True).get("count") == 1000

    def is_idle():
        before = network.thin_bytes
        time.sleep(2)
        return network.thin_bytes - before < 50_000 and cluster.serves()

    until(reads)
    network.throttle((lambda _, receiver: receiver == "reader") if CONTROL else is_southward, 50_000)
    expect(any(until(is_idle) and reads() for _ in range(3)), "three reads of three fail, over an idle link of 400 kbit/s")


@mark.fixed("core-3")
def test_a_slowly_paced_copy_ends():
    """The scope has under 5 MB, which takes 150 s at that pace. The small logs only bring pruning sooner."""
    pace = 40_960 if CONTROL else 32_768
    try:
        cluster = Cluster(tuning={"copy_bytes_per_s": pace, "segment_bytes": 65_536, "log_bytes_min": 1, "checkpoint_interval_ms": 500})
    except Refused as refusal:
        assert "copy_bytes_per_s" in str(refusal)
        return
    writer = cluster.device("member")
    write_rows(writer, 4500, 1000)
    until(lambda: writer.put("tick") and all(cluster.status(number).get("log_bytes", 1e6) < 1e6 for number in NORTH))
    cluster.empty_disk(3)
    expect(eventually(lambda: cluster.status(3).get("repaired"), 230, 1), "server 3 is never repaired")


@mark.fixed("core-4")
def test_a_site_works_after_a_blip_without_waiting_for_its_uplinks_backlog():
    cluster = Cluster(is_proxied=True, regions="aaabbb", south=SOUTH)
    far, site, network = cluster.device("member", "far"), Site(cluster, "south"), cluster.network
    network.split(NORTH, SOUTH)
    write_rows(far, 16_000, 1000)
    network.throttle(is_southward, 100_000)
    sides = [NORTH, SOUTH] if CONTROL else []
    network.split(*sides)
    time.sleep(5)
    expect(site.works(60), "the south's three hosts are in touch, and give no receipt")  # A busy machine makes blips of its own.
    network.allow(lambda caller, server: caller not in SOUTH and server not in SOUTH)
    time.sleep(3)
    network.split(*sides)
    expect(site.works(60), "after the blip the south's three hosts are in touch, and give no receipt")


@mark.fixed("core-5")
def test_a_tiny_peer_timeout_is_refused_or_works():
    cluster = Cluster(tuning={"peer_timeout_ms": 1001})
    writer, config = cluster.device("member"), cluster.folder / "cluster.toml"
    assert "peer_timeout_ms = 1001" in config.read_text()
    config.write_text(config.read_text().replace("peer_timeout_ms = 1001", f"peer_timeout_ms = {5000 if CONTROL else 5}"))
    cluster.kill()
    cluster.start()

    def is_refused():
        return all(server.process.poll() and "peer_timeout_ms" in Path(server.log).read_text() for server in cluster.servers.values())

    for number in range(5):
        group = writer.put(f"row/{number}")
        expect(eventually(lambda group=group: is_refused() or writer.has_receipt(group), 30), "the value is taken, and nothing works")


@mark.fixed("seeds-1", "K63")
def test_a_server_that_has_just_restarted_twice_can_be_vouched_for():
    """The window is short. To widen it, server 2's link to the spare server comes up late."""
    cluster = Cluster(is_proxied=True, spares=[4])
    for _ in range(20):
        cluster.kill(2)
        cluster.network.allow(lambda *link: link != (2, 4))
        cluster.start(2)
        until(lambda: cluster.serves(2))
        time.sleep(random.uniform(1.5, 2))
        cluster.network.split()
        until(lambda: cluster.status(2).get("repaired"), 0.001)
        time.sleep(1.5 if CONTROL else 0)
        cluster.kill(2, 1)
        cluster.start(2)
        until(lambda: cluster.serves(2, 3))
        eventually(lambda: cluster.command("cluster", "vouch", "2,3", "--accept-selling-twice").worked, 9, 3)
        expect(eventually(lambda: len(cluster.leaders(2, 3)) == 2, 20), "after a true vouch, a seam has no leader")
        cluster.restart(1)


def region_with_a_backlog():
    """The root has a voter in each of three regions. Its leader's region sells 14C, while that region's uplink is behind.

    Returns the cluster, that region's servers, and a till of another region.
    """
    regions = {"north": NORTH, "south": SOUTH, "west": [7, 8, 9]}
    cluster = Cluster(is_proxied=True, regions="aaabbbccc", tour=[2, 5, 8], **regions)
    tills = {site: cluster.device("operator", site, site) for site in regions}
    tills["north"].create("arena", ["14C", "14D"], "tour")
    time.sleep(5)
    leader = until(lambda: cluster.leaders().get("tour"))
    [(site, behind)] = [(site, hosts) for site, hosts in regions.items() if leader in hosts]
    till, other = tills.pop(site), tills.popitem()[1]
    if not CONTROL:
        cluster.network.throttle(lambda sender, receiver: sender in behind and receiver in cluster.servers.keys() - behind, 250_000)
    write_rows(till, 1600, 1000)
    if not eventually(lambda: sells(till, "14C"), 30):  # The grant waits for the backlog, so let that through.
        cluster.network.is_thin = lambda sender, receiver: False
        until(lambda: sells(till, "14C"))
    assert till.syncs()
    if CONTROL:
        time.sleep(5)
    return cluster, behind, other


def sells(till, label):
    return result(till.offer(label, seat(label, scope="tour"), wait_ms=4000)) == "confirmed"


@mark.fixed("ledger-6")
def test_the_roots_seam_goes_on_when_its_leaders_region_is_lost_with_a_backlog():
    cluster, lost, till = region_with_a_backlog()
    cluster.network.split(lost, cluster.servers.keys() - lost)
    expect(eventually(lambda: sells(till, "14D"), 60), "two of the three voters are in touch, and grant nothing")


@mark.fixed("ledger-7")
def test_a_force_with_one_voter_missing_and_stopped_sells_nothing_twice():
    cluster, lost, till = region_with_a_backlog()
    cluster.kill(*lost)
    cluster.network.split(lost, cluster.servers.keys() - lost)  # Nothing that the proxy still holds may arrive.
    eventually(lambda: "tour" in cluster.leaders(), 20)
    cluster.command("cluster", "force-seam", "tour", "--accept-selling-twice")  # A seam that has gone on by itself may refuse it.
    expect(not eventually(lambda: sells(till, "14C"), 20), "14C is sold twice")


@mark.bug("K64")
def test_a_seam_with_a_dead_voter_outlives_the_restart_of_another():
    cluster = Cluster()
    cluster.office(arena=["14C"])
    till = cluster.device("till")
    cluster.kill(3)
    if not CONTROL:
        cluster.kill(2)
        cluster.start(2)
    until(lambda: cluster.serves(1, 2))
    expect(eventually(lambda: result(till.offer(1, line("arena"))) == "confirmed", 30), "the seam waits for an operator")
