"""Stock that is added on both sides of a force."""


from pytest import mark

from cases.rig import CONTROL, Cluster, Device, eventually, expect, sync, until

FORCE = ("cluster", "force-seam", "--accept-selling-twice")


def force(cluster: Cluster, scope: str) -> None:
    until(lambda: cluster.command(*FORCE, scope, *cluster.network.proxy("force")).worked, 1)


def restock(office: Device, count: int) -> None:
    until(lambda: "error" not in office.attempt("add_stock", items=[{"item": "cap", "count": count}], key=office.name), 1)


@mark.bug("pager-4")
def test_large_additions_on_both_sides_of_a_force_all_count() -> None:
    cluster = Cluster(is_proxied=True, north=[3, 4, 5])
    near, far = cluster.device("operator", "near"), cluster.device("operator", "far")
    near.create("cap", 1)
    sync(near, far)
    cluster.split([1, 2, 3, "near", "force"], [4, 5, "far"])
    force(cluster, "north")
    until(lambda: "north" in cluster.leaders(1, 2, 3) and "north" in cluster.leaders(4, 5))
    many = 1000 if CONTROL else 40_000_000
    restock(near, 1000)
    restock(far, many)
    cluster.heal()
    sync(near, far)

    def stock() -> list[int]:
        return [item["stock"] for item in near.attempt("stock", item="cap").get("items", [])]

    until(stock)
    expect(eventually(lambda: stock() == [1 + 1000 + many], 20), f"1 + 1000 + {many} comes to {stock()}")
