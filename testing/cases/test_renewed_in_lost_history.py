"""A doubt, and a certificate that was renewed in the lost history."""

import time

from pytest import mark

from cases.rig import CONTROL, Cluster, eventually, expect, result, seat, sync
from cases.rig.processes import shifted_clock
from cases.test_minutes import ARENA, copy_disks, put_disks_back


@mark.fixed("coda-1-renewed")
def test_an_operator_ends_a_doubt_once_a_lost_till_with_a_renewed_certificate_is_back():
    """It enrolled in the lost history too. In the control no time passes, so nothing is renewed."""
    cluster = Cluster()
    office = cluster.office(arena=ARENA).close()
    other = cluster.device("till", "other").close()
    copy_disks(cluster)
    till = cluster.device("till").close()
    clock = [] if CONTROL else shifted_clock("+200d")
    for server in cluster.servers.values():
        server.command[:0] = clock
    cluster.restart()
    for device in office, till, other:
        device.under = clock
        device.open().sync()
    time.sleep(2)  # The certificates are renewed.
    till.sell(1, seat("14C"))
    sync(till, other)
    put_disks_back(cluster)
    cluster.end_doubt(other, till)
    assert other.syncs() and till.syncs()
    sold = eventually(lambda: result(other.offer(2, seat("14A"))) == "confirmed", 30, 1)
    expect(sold, f"every till has synced, and no stock is granted: {cluster.recovery()}")
