"""A stock scope should change nothing for apps."""

from cases.rig import CONTROL, Cluster, expect
from pytest import mark


@mark.fixed("units-6")
def test_a_catalog_that_has_kept_up_with_a_delivery_can_be_imported_again() -> None:
    cluster = Cluster() if CONTROL else Cluster(depot=[1, 2, 3])
    cluster.load("scope,item,stock,price\ntour,cap,10,8.00\n").must()
    office = cluster.office()
    office.ask("add_stock", scope="tour", items=[{"item": "cap", "count": 5}])
    ran = cluster.load("scope,item,stock,price\ntour,cap,15,9.00\n")
    assert office.ask("stock", scope="tour", item="cap")["items"][0]["stock"] == 15
    expect(ran.worked, f"the item has 15 units, and a catalog that says so is refused: {ran.said}")


@mark.fixed("units-6")
def test_a_creation_is_judged_by_all_that_was_added_to_its_item() -> None:
    office = Cluster(depot=[1, 2, 3]).office()

    def create(*rows: list[str]) -> bool:
        return "error" not in office.attempt("create_items", scope="tour", items=[{"item": "hall", "seats": rows}])

    assert create(["A1"])
    office.ask("add_stock", scope="tour", items=[{"item": "hall", "seats": [["B1"]]}])
    taken = [create(["A1"]), create(["A1"], ["B1"]), create(["A1"], ["C1"])]
    expect(taken == [True, True, False], f"as created, as added to, and with another row, it is taken: {taken}")
