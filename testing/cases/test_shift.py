"""An operator's routine steps, and what a restore makes of them."""

import json
import subprocess
import time
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, Cluster, code_of, eventually, expect, line, result, run, seat, sync, until
from cases.rig.disks import files_with, noise

ROW = ["A1", "A2"]
WAREHOUSE = """
[role.warehouse]
read = ["@home:"]
write = ["@home:gateway/"]
change_stock = true
"""


def sell_offline_and_release(cluster, till):
    """The till goes missing with a sale of A1, and the operator puts that seat back on sale."""
    till.hold("arena", seats=["A1"])
    sale = till.sync().offline().sell(1, seat("A1"))["sale"]
    cluster.must("cluster", "revoke", till.id)
    cluster.must("cluster", "release", till.id, "--accept-selling-twice")
    return sale


def reinstate(cluster, till):
    cluster.must("cluster", "reinstate", till.id)
    till.online().sync()


def thaw(cluster):
    time.sleep(2)  # The seam takes word of late sales and refunds.
    cluster.must("release-frozen", "--accept-selling-twice")


@mark.fixed("shift-1")
@mark.parametrize("change", ["withdraw", "delete_item"])
def test_a_late_sale_of_a_released_seat_keeps_it_off_sale_after_a_restore(change):
    """docs/incidents.md, of a late sale: "The seat counts as sold once you add it"."""
    cluster = Cluster()
    office, till, other = cluster.office(arena=ROW), cluster.device("till"), cluster.device("till", "other")
    sale = sell_offline_and_release(cluster, till)
    if change == "withdraw":
        office.ask("withdraw", item="arena", seats=["A1"])
    else:
        office.ask("delete_item", item="arena")
        office.create("arena", ROW)
    if not CONTROL:
        cluster.restore(cluster.backup())
    reinstate(cluster, till)
    assert sale in cluster.confirmed()
    thaw(cluster)
    if change == "withdraw":
        office.sync().ask("add_stock", items=[{"item": "arena", "seats": [["A1"]]}])
    second = other.sync().offer(2, seat("A1"))
    expect(result(second) != "confirmed", f"the books had {sale} for A1, and it was then sold again: {second}")


@mark.fixed("shift-2")
def test_a_lost_withdrawal_that_a_gateway_confirms_again_is_made():
    cluster = Cluster(roles=WAREHOUSE)
    cluster.office(shirt=10)
    till, gateway, backup = cluster.device("till"), cluster.gateway("warehouse"), cluster.backup()
    withdrawal = {"item": "shirt", "count": 6}
    assert gateway.call("/v1/stock/withdrawals", withdrawal, "note-17")[0] == 200
    cluster.restore(backup)
    cluster.accept_losses()
    assert [it["reason"] for it in cluster.recovery()["missing"]] == ["lost_stock"]
    thaw(cluster)
    until(gateway.is_ready)
    status, _ = gateway.call("/v1/stock/withdrawals", withdrawal, "note-18" if CONTROL else "note-17")
    sold = result(till.sync().offer(1, line("shirt", count=10)))
    expect(status != 200 or sold != "confirmed", "after the recovery the gateway said that it withdrew 6 of 10 shirts, and all 10 sold")


@mark.fixed("shift-3")
def test_a_recovery_names_a_lost_withdrawal_whose_key_another_scope_had_used():
    cluster = Cluster()
    office = cluster.office(shirt=5)
    office.create("cap", 5, "tour")
    office.ask("withdraw", item="shirt", count=1, key="stocktake")
    backup = cluster.backup()
    office.ask("withdraw", scope="tour", item="cap", count=3, key="another" if CONTROL else "stocktake")
    cluster.restore(backup)
    until(lambda: all(it["reason"] != "absent" for it in cluster.recovery()["missing"]))
    recovery = cluster.recovery()
    expect("tour:cap" in str(recovery), f"3 withdrawn caps are in stock again, and the recovery says {recovery}")


@mark.fixed("shift-4")
def test_a_reprinted_code_admits_after_its_desk_has_moved():
    cluster = Cluster(south=[1, 2, 3])
    cluster.office(arena=ROW)
    till, desk, gate = cluster.device("till"), cluster.device("supervisor"), cluster.gate()
    sale = till.sell(1, seat("A1"))["sale"]
    sync(till, desk)
    reprint = desk.ask("codes", sale=sale)
    run(NEW, "move", "--data", desk.close().folder, "--token", cluster.token("moved", "supervisor", "south")).must()
    old_id = desk.id
    desk.open().sync()
    if not CONTROL:
        refusal = cluster.command("cluster", "revoke", old_id)
        expect(not refusal.worked and "--accept-refusing-tickets" in refusal.said, f"the old id was revoked: {refusal.said}")
    time.sleep(2)  # Every server tells its devices.
    scan = gate.sync().ask("scan", code=code_of(reprint), day="fri")
    expect(scan["verdict"] == "admitted", f"the ticket is valid and on the gate's list, and the gate says {scan}")


@mark.fixed("shift-5")
def test_a_restore_keeps_the_order_never_to_replace_a_silent_host():
    cluster = Cluster()
    cluster.must("cluster", "replace-after", "--never")
    if not CONTROL:
        cluster.restore(cluster.backup())
    shown = json.JSONDecoder().raw_decode(cluster.must("cluster", "show", "--json"))[0]["placement"]["replace_after"]
    expect(shown is None, f"the backup said never, and hosts are now replaced after {shown}")


@mark.fixed("shift-6")
def test_an_erased_buyer_whom_a_till_brings_back_leaves_the_servers_files():
    cluster, name = Cluster(), noise(24)
    till, backup = cluster.device("till"), cluster.backup()
    sale = till.sell(1, BEER, customer={"name": name})["sale"]
    till.sync()
    if not CONTROL:
        till.offline()
    cluster.must("erase", sale)
    until(lambda: not CONTROL or not files_with(name, till.folder))
    cluster.restore(backup)
    assert not till.online().sync().order(sale)["customer"]

    def holders():
        return [file for server in cluster.servers.values() for file in files_with(name, server.data)]

    expect(eventually(lambda: not holders(), 150, 10), f"150 s after the till synced, the name is still in {holders()}")


@mark.fixed("shift-7")
def test_a_restore_does_not_make_a_booked_late_sale_pass_for_made_up():
    cluster = Cluster()
    office, till = cluster.office(arena=ROW), cluster.device("till")
    sell_offline_and_release(cluster, till)
    reinstate(cluster, till)
    until(lambda: office.ask("stock", item="arena")["items"][0]["sold"] == 1)
    if not CONTROL:
        cluster.restore(cluster.backup())
    sync(till, office)
    false = eventually(lambda: [it["detail"] for it in cluster.alarms() if it["kind"] == "ticket_without_stock"], 10, 1)
    expect(not false, f"the stock counts the seat as sold, and an alarm says {false}")


@mark.fixed("shift-8")
@mark.needs("zstd")
def test_a_partial_backup_that_is_taken_after_an_erasure_lacks_the_buyer():
    cluster, name = Cluster(is_proxied=True, south=[4, 5, 6], regions="aaabbb"), noise(24)
    till = cluster.device("till", home="south")
    cluster.backup()
    sale = till.sell(1, BEER, customer={"name": name})["sale"]
    till.sync()
    cluster.must("erase", sale)
    if not CONTROL:
        cluster.split({1, 2, 3}, {4, 5, 6})
    assert ("PARTIAL" in cluster.must("backup", "later.backup", "--partial", "--side-of", 1)) != CONTROL
    _, frames = Path("later.backup").read_bytes().split(b"\n", 1)
    contents = subprocess.run(["zstd", "--decompress"], input=frames, capture_output=True, check=True).stdout
    expect(name.encode() not in contents, "a backup from after the erasure has the buyer's name")
