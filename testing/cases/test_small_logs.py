"""Servers whose logs have tiny limits."""

from pytest import mark

from cases.rig import CONTROL, Cluster, eventually, expect
from cases.rig.disks import noise


@mark.bug("alarm-without-quorum")
def test_no_alarm_is_raised_while_the_root_has_no_quorum() -> None:
    tuning = {"log_bytes_min": 1, "log_bytes_max": 100_000, "segment_bytes": 1 << 14, "checkpoint_interval_ms": 500}
    cluster = Cluster(north=[1, 4, 5], tuning=tuning)
    van = cluster.device("member")
    if not CONTROL:
        cluster.kill(2, 3)
    for number in range(40):
        van.put(f"photo/{number}", noise(10_000))
    assert van.syncs()
    expect(not eventually(lambda: cluster.status(1)["log_overlong"], 45 if CONTROL else 180, 1), "a fault raises an alarm")
