"""A far host is removed while the region is down."""

from cases.rig import BEER, CONTROL, Cluster, eventually, expect, until
from cases.rig.disks import noise
from pytest import mark

REGION_A = (1, 2, 3)
GIVE_UP = ("cluster", "give-up-region", "a")
# With these, logs are pruned at once, and north takes about 40 s to copy.
SLOW_COPIES = {
    "log_bytes_min": 1,
    "segment_bytes": 1 << 16,
    "checkpoint_interval_ms": 500,
    "copy_bytes_per_s": 50_000,
    "page_bytes": 20_000,
}


def three_regions(**more: object) -> Cluster:
    """North is in region a, and its far host is server 4. No voter of the root is in that region."""
    return Cluster(**{"is_proxied": True, "tour": [6, 7, 8], "south": [4, 5, 6], "west": [7, 8, 9], "regions": "aaabbbccc", **more})


@mark.fixed("class-2")
def test_the_only_copy_outside_a_silent_region_is_not_removed() -> None:
    cluster = three_regions(south=[5, 6, 10], spares=[4], regions="aaabbbcccb", tuning=SLOW_COPIES)
    till, van = cluster.device("till"), cluster.device("member", "van")
    for number in range(200):
        van.put(f"photo/{number}", noise(10_000))
    assert van.syncs()
    until(lambda: van.put("tick") and all(cluster.status(it)["log_bytes"] < 200_000 for it in cluster.servers), 0.02)
    van.close()
    cluster.kill(*REGION_A)
    sale = till.sell(1, BEER)
    until(lambda: till.has_receipt(sale["group"]))
    till.kill()
    if not CONTROL:
        removal = cluster.begin("cluster", "remove-server", 4)  # It may rightly refuse, or wait.
        eventually(lambda: removal.poll() is not None, 60)
        removal.kill()
        if removal.wait() == 0:
            cluster.kill(4)
            del cluster.servers[4]
    is_given_up = eventually(lambda: cluster.command(*GIVE_UP, "--accept-selling-twice").worked, 70, 2)
    expect(is_given_up, "`remove-server` has let go of the one server with north, so the region cannot be given up")
    expect(eventually(lambda: sale["sale"] in cluster.confirmed(), 60, 1), "a sale with a far host's receipt is lost")
