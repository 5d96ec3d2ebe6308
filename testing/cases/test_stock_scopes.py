"""A stock scope should change nothing for apps."""

from cases.rig import CONTROL, Cluster, expect
from pytest import mark


@mark.bug("units-6")
def test_a_catalog_that_has_kept_up_with_a_delivery_can_be_imported_again() -> None:
    cluster = Cluster() if CONTROL else Cluster(depot=[1, 2, 3])
    cluster.load("scope,item,stock,price\ntour,cap,10,8.00\n").must()
    office = cluster.office()
    office.ask("add_stock", scope="tour", items=[{"item": "cap", "count": 5}])
    ran = cluster.load("scope,item,stock,price\ntour,cap,15,9.00\n")
    assert office.ask("stock", scope="tour", item="cap")["items"][0]["stock"] == 15
    expect(ran.worked, f"the item has 15 units, and a catalog that says so is refused: {ran.said}")
