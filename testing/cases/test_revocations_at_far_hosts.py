"""What a device hears of revocations while its region is down."""

import json
import time

from cases.rig import CONTROL, ENTRY, Cluster, eventually, expect, sync, until
from pytest import mark

REGION_A = (1, 2, 3)


def three_regions(**more: object) -> Cluster:
    """North is in region a, and its far host is server 4. No voter of the root is in that region."""
    return Cluster(**{"is_proxied": True, "tour": [6, 7, 8], "south": [4, 5, 6], "west": [7, 8, 9], "regions": "aaabbbccc", **more})


@mark.fixed("class-3")
def test_a_gate_that_reaches_its_far_host_hears_of_a_revocation() -> None:
    cluster = three_regions()
    thief, gate = cluster.device("till", "thief"), cluster.gate()
    honest = cluster.device("till", "honest")
    sync(thief, honest, gate)
    thief.offline()
    listed = [json.loads(text) for text in cluster.must("cluster", "devices", "--json").splitlines() if text.startswith("{")]
    if not CONTROL:
        cluster.kill(*REGION_A)
    cluster.must("cluster", "revoke", *(it["device"] for it in listed if it["name"] == "thief"))
    stolen, true = thief.sell(1, ENTRY, codes=True), honest.sell(1, ENTRY, codes=True)
    assert gate.scan(true) == "admitted"
    until(lambda: gate.status("unreceived_groups") == 0)
    time.sleep(25)  # It asks other servers for the way every 20 s.
    expect(gate.scan(stolen) != "admitted", "a gate whose scans get receipts admits a code that a revoked till signed")


@mark.fixed("class-3")
def test_a_till_that_is_revoked_at_its_far_host_stops_selling() -> None:
    cluster = three_regions()
    till = cluster.device("till")
    cluster.backup()  # It waits until the far host has the enrolment.
    if not CONTROL:
        cluster.kill(*REGION_A)
    sale = till.sell(1, ENTRY)
    until(lambda: till.has_receipt(sale["group"]))
    cluster.must("cluster", "revoke", "north/till")
    expect(eventually(lambda: till.status("barred") == "revoked", 25), "a till that its far host has sent away does not know why")
