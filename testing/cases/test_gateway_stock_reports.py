"""What a web shop is told of stock, through a gateway with the shipped role."""


from cases.rig import CONTROL, Cluster, eventually, expect, sync
from pytest import mark


@mark.fixed("units-1")
def test_a_gateway_reports_on_stock_that_another_sites_till_holds() -> None:
    cluster = Cluster(south=[1, 2, 3])
    office, gateway = cluster.office("tour", cap=100, arena=["1A", "1B", "1C"]), cluster.gateway()
    till = cluster.device("till", home="north" if CONTROL else "south")
    till.prepare("cap", 10, "tour")
    till.hold("arena", scope="tour", seats=["1A"])
    assert eventually(lambda: till.held("cap"), 30)
    sync(till, office)
    paths = ["/v1/stock?scope=tour&item=cap", "/v1/items?scope=tour", "/v1/seats?scope=tour&item=arena"]
    failures = {path: answer for path in paths if (answer := gateway.call(path))[0] != 200}
    expect(not failures, f"the shop cannot show its stock: {failures}")
