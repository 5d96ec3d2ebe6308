"""Units that are on sale when they should not be, or the reverse."""

from pytest import mark

from cases.rig import CONTROL, Cluster, eventually, expect, line, result, sync, until


@mark.fixed("debts-2")
def test_a_late_sale_of_units_that_were_sold_again_takes_others_off_sale():
    cluster = Cluster()
    office, till = cluster.office(shirt=6), cluster.device("till")
    backup = cluster.backup()
    till.hold("shirt", count=2)
    sale = till.sync().offline().sell(1, line("shirt", count=2))["sale"]
    cluster.restore(backup)
    cluster.accept_losses("till")
    office.sync()
    cluster.must("release-frozen", "--accept-selling-twice")
    if not CONTROL:
        office.sell(2, line("shirt", count=2))
    sync(till.online(), office)
    until(lambda: sale in cluster.confirmed())
    if CONTROL:
        office.sell(2, line("shirt", count=2))
    else:
        until(lambda: "DoubleSpend" in str(cluster.alarms()) or office.sync().ask("stock", item="shirt")["items"][0].get("alarms"))
    more = [result(office.offer(id, line("shirt"))) for id in range(3, 8)].count("confirmed")
    expect(more == 2, f"{4 + more} of 6 shirts are sold")


@mark.fixed("drawer-5-away")
def test_a_pending_sale_is_declined_if_another_site_has_closed_its_unlimited_item():
    cluster = Cluster(south=[1, 2, 3])
    cluster.load("scope,item,stock,price\nnorth,cap,10,45.00\nsouth,party,unlimited,45.00\n").must()
    office, till = cluster.office(), cluster.device("operator", "desk").sync().offline()
    sale = till.pend(1, line("cap"), line("party", scope="south", unlimited=True))
    office.ask("set_item", **({"item": "cap"} if CONTROL else {"scope": "south", "item": "party"}), closed=True)
    office.sync()
    settled = till.online().settlement(sale)
    expect(result(settled) == "closed", f"a closed item is sold: {settled}")


@mark.bug("turnstile-7-count")
def test_a_tills_own_forecast_does_not_refuse_its_hold_of_counted_units():
    cluster = Cluster()
    cluster.office(cap=20)
    till = cluster.device("till")
    if not CONTROL:
        till.prepare("cap", 5)
        until(lambda: till.sync().held("cap"))
    is_held = eventually(lambda: result(till.ask("hold", item="cap", count=20)) == "held", 6, 2)
    expect(is_held, "the only till cannot hold the caps that its forecast has brought")
