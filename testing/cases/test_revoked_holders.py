"""A recovery that ends by itself is the operator's licence to release all that is frozen."""

from pytest import mark

from cases.rig import CONTROL, Cluster, eventually, expect, result, seat, sync, until


@mark.fixed("pager-2")
@mark.parametrize("fate", ["lost", "discarded"])
def test_a_restore_keeps_a_revoked_tills_seat_off_sale_or_says_that_it_is_in_doubt(fate: str) -> None:
    cluster = Cluster()
    office, till = cluster.office(arena=["14C", "14D"]), cluster.device("operator", "till")
    till.hold("arena", seats=["14C"])
    sync(till, office)
    till.offline().sell("first", seat("14C"))
    if CONTROL:
        till.online().sync()
    cluster.must("cluster", "revoke", "north/till")
    if fate == "discarded":
        till.online()
        until(lambda: till.status("barred") and not till.status("unreceived_groups"))
        cluster.must("cluster", "discard", "north/till", "--accept-losing-edits")
    till.close()
    # The operator knows of the sale, and does not release the till.
    assert result(office.offer("before", seat("14C"), wait_ms=3000)) != "confirmed"

    cluster.restore(cluster.backup())
    assert office.delivers()
    eventually(lambda: cluster.recovery()["stage"] == "whole", 10, 1)
    recovery = cluster.recovery()
    if recovery["stage"] != "whole":
        assert [it["subject"] for it in recovery["missing"]] == ["till"] and not CONTROL
        return
    until(lambda: cluster.command("release-frozen", "--accept-selling-twice").worked, 1)
    until(lambda: result(office.offer("other", seat("14D"))) == "confirmed", 1)
    again = result(office.offer("second", seat("14C")))
    expect(again != "confirmed", f"the recovery ended by itself with {recovery['missing']} missing, and 14C is sold twice")
