"""A force, after the lanes are lost and every seam log has rotted."""

import shutil
import time
from pathlib import Path

from pytest import mark

from cases.rig import CONTROL, Cluster, eventually, expect, result, seat, sync, until
from cases.rig.disks import flip


def logs(cluster: Cluster) -> dict[Path, bytes]:
    return {path: path.read_bytes() for server in cluster.servers.values() for path in server.data.glob("seams/*.log")}


@mark.bug("pager-5")
def test_a_force_keeps_an_intact_decision_although_the_refund_that_it_took_has_rotted() -> None:
    cluster = Cluster(tuning={"checkpoint_interval_ms": 600_000})
    office = cluster.office(arena=["14C", "14D", "14E"])
    desk, till, judge = cluster.device("supervisor", "desk"), cluster.device("till"), cluster.device("till", "judge")
    first = desk.sell("first", seat("14C"))
    sync(desk, office, till, judge)
    office.close()
    judge.offline()
    time.sleep(2)
    before = logs(cluster)
    desk.ask("refund", sale=first["sale"])
    desk.sync()
    until(lambda: result(till.offer("second", seat("14C"))) == "confirmed", 0.2)
    till.sell("third", seat("14D"))
    till.sync().offline()
    desk.offline()

    cluster.kill()
    for path, content in ({} if CONTROL else logs(cluster)).items():
        old = before.get(path, b"")
        at = next((place for place, byte in enumerate(content) if old[place:place + 1] != bytes([byte])), None)
        if at is not None:
            flip(path, at + 40)
    for server in cluster.servers.values():
        shutil.rmtree(server.data / "lanes")
    cluster.start()
    until(cluster.serves)
    judge.online()

    # The manual's cure: bring back the tills that can be, wait a minute, and then force the seam.
    desk.online()
    if not eventually(lambda: "north" in cluster.leaders(), 60, 1):
        until(lambda: cluster.command("cluster", "force-seam", "north", "--accept-selling-twice").worked, 1)
    if cluster.recovery().get("history") == "lost":
        cluster.end_doubt(desk)
    until(lambda: result(judge.offer("unsold", seat("14E"))) == "confirmed", 1)
    again = [label for label in ("14C", "14D") if result(judge.offer(label, seat(label), wait_ms=5000)) == "confirmed"]
    expect(not again, f"{again} are sold twice")
