"""A site returns after the logs were pruned past it, and one of its hosts is heard but gets nowhere."""

from cases.rig import CONTROL, eventually, expect, result, seat
from cases.rig.disks import hang_disk
from cases.rig.regions import BOUNDED_LOGS, SURVIVORS, outlast_the_logs, three_regions
from pytest import mark, param


@mark.fixed("ridge-2")
@mark.parametrize("fault", ["uplink", param("disk", marks=mark.needs("strace"))])
def test_the_other_hosts_catch_up_without_it(fault: str) -> None:
    cluster, till = three_regions(tuning=BOUNDED_LOGS)
    outlast_the_logs(cluster)
    till.sell(1, seat("14C"))
    assert till.syncs()
    if fault == "disk":
        hang_disk(cluster.servers[1].process)
    is_cut = fault == "uplink" and not CONTROL
    cluster.network.allow(lambda *ends: not (is_cut and 1 in ends and any(end in SURVIVORS for end in ends)))
    floor = cluster.status(7)["floor"]
    is_back = eventually(lambda: all(cluster.status(number).get("floor", 0) >= floor for number in (2, 3)), 300, 1)
    expect(is_back, "two sound hosts have their uplink, and the site stays apart")
    expect(eventually(lambda: result(till.offer(2, seat("14D"), wait_ms=5000)) == "confirmed", 60, 1), "the site does not sell")
