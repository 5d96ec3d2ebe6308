"""From format 36, an app of format 35 is told to update. It loses nothing, and operators are told which device it is."""

from pytest import mark

from cases.rig import BEER, ENTRY, NEW, V35, V36, Cluster, Device, eventually, expect, line, result, sync, until
from cases.rig.regions import GIVE_UP, lose_region, three_regions


def kept_out(cluster: Cluster) -> set[str]:
    return {alarm["subject"] for alarm in cluster.alarms() if alarm["kind"] == "kept_out_device"}


def expect_all_told(*devices: Device) -> None:
    for device in devices:
        expect(eventually(device.is_told_to_update, 60), f"{device.name} is told: {device.status('last_error')}")


def test_finalize_lists_old_apps_first_and_they_deliver_all_once_they_are_updated() -> None:
    cluster = Cluster(binary=V35)
    office, gate, till = cluster.office(cap=10), cluster.gate(), cluster.device("member", "till")
    cluster.device("till", "boxed").close()
    cluster.upgrade()
    cluster.must("cluster", "revoke", cluster.device("till", "stolen", binary=V35).id)
    cluster.device("till", "later", binary=V36)
    till.hold("cap", count=5)
    sync(office.update(), gate, till)
    assert not cluster.alarms()

    worked, said = cluster.command("cluster", "finalize")
    unheard, _, old = said.partition("have apps of format 35")
    listed = [[word for word in part.split() if word.startswith("north/")] for part in (unheard, old)]
    expect(not worked and listed == [["north/boxed"], ["north/gate", "north/till"]], said)
    assert {cluster.status(number)["formats"]["current"] for number in cluster.servers} == {35} and till.syncs()
    cluster.must("cluster", "finalize", "--accept-keeping-out")

    expect_all_told(till, gate)
    ticket, pending = till.sell("ticket", ENTRY, line("cap"), codes=True), till.pend("pending", line("cap", count=5))
    expect(gate.scan(ticket) == "admitted" and not till.syncs(5) and not cluster.confirmed(), "it does not work as if offline")
    cluster.restart()
    expect(eventually(lambda: kept_out(cluster) == {"north/gate", "north/till"}, 60, 1), f"the alarms are {cluster.alarms()}")

    holder = till.status("holder")
    expect(till.update().heard("ready", restored=False) and till.status("holder") == holder, "the update passes for a restore")
    expect(till.settlement(pending)["outcome"] == "confirmed", "its pending sale is declined")
    sync(till, gate.update(), office)
    expect(cluster.confirmed() == {ticket["sale"], pending}, f"the books have {cluster.confirmed()}")
    expect(not cluster.alarms(), f"the alarms are {cluster.alarms()}")
    expect(cluster.gate("other").scan(ticket) == "duplicate", "the gate's scan is lost")


@mark.fixed("W26")
def test_a_till_is_named_before_servers_of_format_36_are_upgraded_and_loses_no_sale_meanwhile() -> None:
    cluster = Cluster.for_apps_of_35()
    cluster.office(cap=20)
    till = cluster.device("till", binary=V35)
    till.hold("cap", count=20)
    expect(kept_out(cluster) == {"north/till"}, "this release's `status` does not name it beforehand")
    sales = set()
    for turn, (binary, number) in enumerate([(NEW, 1), (NEW, 2), (V36, 1), (NEW, 3), (NEW, 1)]):
        cluster.servers[number].command[0] = binary
        sales.add(till.sell(f"before-{turn}", line("cap"))["sale"])
        cluster.restart(number)
        sales.add(till.sell(f"after-{turn}", line("cap"))["sale"])
    expect_all_told(till)
    expect(not till.status("barred"), "it takes itself for expired")
    cluster.must("cluster", "finalize")
    expect(till.update().syncs() and cluster.confirmed() == sales, f"the books lack {sales - cluster.confirmed()}")
    expect(till.held("cap") == 10 and not cluster.alarms(), f"it holds {till.held('cap')}, and the alarms are {cluster.alarms()}")


@mark.fixed("W13")
def test_an_old_till_pays_back_no_list_price_in_an_order_with_a_negative_line() -> None:
    cluster = Cluster()
    desk, old = cluster.device("supervisor", "desk"), Device("old", binary=V35).open("--token", cluster.token("old", "supervisor"))
    sold = desk.sell(1, ENTRY, line("voucher", price=-1500, unlimited=True))
    desk.sync()
    until(lambda: old.is_told_to_update() or old.syncs(1))
    paid = old.attempt("refund", sale=sold["sale"], lines=["1"], timeout_ms=5000)
    expect(paid.get("total", 0) <= sold["total"], f"an order that took {sold['total']} pays back {paid}")
    expect(old.update().sync().ask("refund", sale=sold["sale"])["total"] == sold["total"], "the updated till pays back another sum")


def test_an_old_till_hears_that_it_is_revoked() -> None:
    cluster = Cluster.for_apps_of_35()
    till = cluster.device("till", binary=V35)
    cluster.update()
    expect_all_told(till)
    cluster.must("cluster", "revoke", till.id)
    expect(eventually(lambda: till.status("barred") == "revoked", 60) and result(till.offer(1, BEER)) != "confirmed", "it sells on")
    expect(not kept_out(cluster), "an alarm asks for a revoked till to be updated")


def test_a_recovery_says_to_update_an_old_till_and_then_has_its_sales_with_no_flag() -> None:
    cluster = Cluster.at_format_35()
    till, backup = cluster.device("till", binary=V35), cluster.backup()
    sales = {till.sell("received", BEER)["sale"]}
    till.sync()
    cluster.restore(backup)
    expect_all_told(till)
    sales.add(till.sell("offline", BEER)["sale"])
    missing = until(lambda: [it for it in cluster.recovery()["missing"] if it["reason"] != "absent"], 0.5)
    expect([(it["subject"], it["reason"]) for it in missing] == [("till", "old_library")], f"the recovery waits for {missing}")
    expect(till.update().syncs() and cluster.recovery()["stage"] == "whole", f"the recovery is {cluster.recovery()}")
    expect(cluster.confirmed() == sales, f"the books have {cluster.confirmed()}")


def test_a_lost_regions_roll_call_says_to_update_an_old_till_and_then_has_its_sale() -> None:
    cluster, _ = three_regions(binary=V36)
    old = cluster.device("till", "old", binary=V35)
    cluster.upgrade()
    cluster.must("cluster", "finalize")
    expect_all_told(old)
    sale = old.sell(1, BEER)["sale"]
    cluster.backup()  # It waits until the far hosts have all that the region knows.
    lose_region(cluster)

    def says_to_update() -> bool:
        worked, said = cluster.command(*GIVE_UP)
        expect(not worked, "the region is given up without a till that has not delivered")
        return "north/old" in said and "Update the app" in said

    expect(eventually(says_to_update, 90, 1), "the operator is not told what the till needs")
    assert old.update().syncs()
    until(lambda: cluster.command(*GIVE_UP).worked, 1)
    expect(sale in cluster.confirmed(), "its sale is lost")
