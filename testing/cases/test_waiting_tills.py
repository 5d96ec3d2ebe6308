"""A till that waits for its disk or its servers, or that misses a change."""

import resource
import signal

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, V36, Cluster, Device, Refused, eventually, expect, result, run, until
from cases.rig.disks import small_disk


def expect_it_opens(device: Device) -> None:
    try:
        device.open()
    except Refused as refusal:
        expect(False, f"it does not open: {refusal}")


@mark.bug("on-demand-unled", race=True)
def test_an_on_demand_item_leaves_a_till_although_its_seam_had_no_leader_at_the_change() -> None:
    """It passes if the next leader hears of the change only once it leads."""
    cluster = Cluster(south=[4, 5, 6])
    office, desk = cluster.office("south", vip=500), cluster.device("supervisor")
    desk.prepare("vip", 50, "south")
    until(lambda: desk.held("vip"))
    if not CONTROL:
        cluster.kill(5, 6)
        until(lambda: not cluster.leaders(4))
    until(lambda: "error" not in office.attempt("set_item", scope="south", item="vip", on_demand=True))
    assert office.syncs()
    if not CONTROL:
        cluster.start(5, 6)
    cluster.wait_until_well()
    expect(eventually(lambda: not desk.held("vip"), 90 if CONTROL else 15), "a till that is online keeps its units")


@mark.fixed("overtaken-sale", race=True)
def test_takings_count_an_earlier_sale_with_no_limit_while_every_server_is_silent() -> None:
    """It passes if the till has noticed the silence before the sale."""
    cluster = Cluster()
    till = cluster.device("till").sync()
    if CONTROL:
        till.offline()
    for server in cluster.servers.values():
        server.process.send_signal(signal.SIGSTOP)
    sale, takings = till.pipeline([{"op": "sell", "sale": "north/fri/main/1", "lines": [BEER]}, {"op": "takings", "day": "fri"}])
    assert result(sale) == "confirmed"
    expect(takings["total"] == 500, f"a sale that was sent first is not in {takings}")


@mark.bug("waits-for-room")
def test_a_commit_is_answered_although_the_disk_fills_just_then() -> None:
    till = Cluster().device("member", under=["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh"]).sync().offline()
    till.put("note/1")
    if not CONTROL:
        resource.prlimit(till.process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    request = till.send("commit", edits=[{"add": "visits", "amount": 1}])
    expect(till.answer(request, 90 if CONTROL else 20).get("error") != {"code": "no answer"}, "the commit waits for room")


@mark.bug("read-only-disk")
@mark.needs("namespaces")
def test_a_till_delivers_its_sales_from_a_disk_that_has_become_read_only() -> None:
    disk = small_disk(64)
    till = Cluster().device("till", disk=disk).offline()
    till.sell(1, BEER)
    till.close()
    if not CONTROL:
        run("mount", "-o", "remount,ro", disk).must()
    expect_it_opens(till)
    expect(till.online().delivers(), "its sale has no receipt")


@mark.bug("back-after-finalize")
def test_an_app_goes_back_to_the_last_release_after_the_cluster_is_finalized() -> None:
    till = Cluster(binary=V36 if CONTROL else NEW).device("till", binary=V36)
    sale = till.sell(1, BEER)["sale"]
    till.update().sell(2, BEER)
    till.sync().close().binary = V36
    expect_it_opens(till)
    expect(till.order(sale) and result(till.offer(3, BEER)) == "confirmed" and till.syncs(), "it does not go on")
