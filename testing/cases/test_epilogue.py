"""What long runs of a whole cluster under load and faults have shown."""

import os
import signal
import time

from pytest import mark

from cases.rig import CONTROL, Cluster, expect, line, result, until


def expect_taps_in_time(till, offer):
    """One sale is tapped four times at once. The control taps four different sales."""
    began = time.monotonic()
    taps = [till.send("sell", sale=f"north/fri/main/{tap if CONTROL else 0}", lines=[offer], wait_ms=3000) for tap in range(4)]
    outcomes = [result(till.answer(tap)) for tap in taps]
    took_s = time.monotonic() - began
    assert outcomes == ["unavailable"] * 4
    expect(took_s < 8, f"taps that may wait 3 s took {took_s:.1f} s")


def hang(cluster, scope):
    for number in cluster.hosts[scope]:
        cluster.servers[number].process.send_signal(signal.SIGSTOP)


@mark.bug("epilogue-1")
def test_repeated_taps_end_by_their_deadline_although_no_listing_comes():
    """The item is another site's, whose hosts hang. The till's own hosts are well."""
    cluster = Cluster(south=[4, 5, 6])
    cluster.office("south", parking=100)
    till = cluster.device("till").sync()
    hang(cluster, "south")
    expect_taps_in_time(till, line("parking", scope="south", admits=True))


@mark.bug("epilogue-1")
def test_repeated_taps_end_by_their_deadline_while_the_till_catches_up():
    """The item has no listing, and its seam hangs. The till has a megabyte to catch up on, at 160 kbit/s."""
    cluster = Cluster(is_proxied=True, tour=[4, 5, 6])
    till, desk = cluster.device("supervisor", "till"), cluster.device("supervisor", "desk")
    till.ask("watch_orders", day="fri", events=False)
    till.sell(9, line("beer", unlimited=True))
    till.sync().close()
    desk.pipeline({"op": "note", "sale": f"north/fri/bar/{id}", "text": os.urandom(500).hex()} for id in range(2000))
    desk.sync()
    hang(cluster, "tour")
    cluster.network.throttle(lambda _, receiver: receiver == "till", 20_000)
    till.open()
    until(lambda: till.status("server"))
    expect_taps_in_time(till, line("parking", scope="tour", admits=True))
