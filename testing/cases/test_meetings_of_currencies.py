"""Discounts and currencies beside an app of format 35, against a restore, an erasure and an archive."""

from collections.abc import Callable

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, FRIDAY, NEW, V35, V36, Cluster, expect, sync, until
from cases.test_payments import till_of

POUNDS = "scope,item,stock,price,currency\nnorth,beer,unlimited,5.00,GBP\n"
EUROS = "scope,item,stock,price,currency\nsouth,beer,unlimited,6.00,EUR\n"


def lose_the_euros(bring_euros: Callable[[Cluster], object]) -> None:
    """A restore loses the step that brought the second currency, but not a sale in that currency."""
    cluster = Cluster.for_apps_of_35(south=[1, 2, 3])
    cluster.load(POUNDS).must()
    old = till_of(cluster, "supervisor", "old", binary=V35)
    old.sell(1, {"item": "beer"})
    old.sync().close()
    backup = cluster.backup()
    cluster.update()
    bring_euros(cluster)
    if CONTROL:
        backup = cluster.backup()
    south = till_of(cluster, "till", "south", "south")
    euros = south.sell(1, {"item": "beer"})["sale"]
    cluster.restore(backup)
    cluster.accept_losses("old", "office")
    south.sync()
    old.open()
    until(lambda: old.is_told_to_update() or old.status("barred") or old.syncs(1))
    old.attempt("refund", sale=euros, timeout_ms=5000)
    expect(old.ask("takings", day="fri")["total"] == 500, "600 cents are taken off 500 pence")
    expect(cluster.load(EUROS).worked, "the lost import cannot be repeated")


@mark.fixed("currency-restored")
def test_an_old_till_adds_no_pounds_to_euros_after_a_restore_has_lost_their_import() -> None:
    lose_the_euros(lambda cluster: cluster.load(EUROS).must())


@mark.fixed("currency-of-a-lost-desk")
def test_an_old_till_adds_no_pounds_to_euros_after_a_restore_without_the_desk_that_named_them() -> None:
    def by_a_desk(cluster: Cluster) -> None:
        office = cluster.device("operator", "office", "south")
        office.ask("set_item", item="beer", price=600, currency="EUR", unlimited=True)
        office.ask("set_currency", scope="south", currency="EUR")
        office.sync().kill()

    lose_the_euros(by_a_desk)


def test_an_old_tills_refunds_of_a_split_line_add_up_across_a_restore_and_an_archive() -> None:
    cluster = Cluster(binary=V36)
    desk, old = cluster.device("supervisor", binary=NEW), cluster.device("supervisor", "old", binary=V35)
    old.ask("watch_orders", day="fri")
    backup = cluster.backup()
    sold = desk.sell(1, BEER | {"count": 3, "tax_rate": 20}, ENTRY | {"count": 7}, discount=103, tip=70, customer={"name": "Ada"})
    assert len(sold["lines"]) == 3
    sync(desk, old)
    paid = [old.ask("refund", sale=sold["sale"], places=[9])["total"]]
    old.sync()
    cluster.must("erase", sold["sale"])
    cluster.restore(backup)
    cluster.accept_losses()
    sync(desk, old)
    old.offline()
    paid += [old.ask("refund", sale=sold["sale"], places=[place])["total"] for place in (*range(1, 9), 10)]
    cluster.upgrade()
    cluster.must("archive", "fri.archive", *FRIDAY)
    sync(old.update().online(), desk)
    takings = desk.ask("takings", day="fri", site="north")
    expect((sum(paid), takings["total"], takings["tips"]) == (sold["total"], 0, 70), f"{paid} {takings}")
