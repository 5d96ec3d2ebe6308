"""Which servers a backup reads from."""

from cases.rig import CONTROL, NEW, Cluster, expect, run
from cases.rig.processes import shifted_clock
from pytest import mark


@mark.fixed("oncall-8")
def test_a_certificate_backs_up_although_one_servers_clock_is_ahead():
    cluster = Cluster()
    cluster.must("operator", "issue", "timer", "--power", "backup", "--days", 30, "--into", "timer")
    cluster.kill(1)
    cluster.servers[1].command[:0] = [] if CONTROL else shifted_clock("+60d")
    cluster.start(1)
    cluster.wait_until_well()
    tries = [run(NEW, "backup", f"try-{number}", "--cluster", "timer") for number in range(3)]
    expect(any(ran.worked for ran in tries), f"two servers would give a whole backup, and none is taken: {tries[-1].said}")
