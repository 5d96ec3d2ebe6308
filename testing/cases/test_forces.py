"""A seam is forced while two of its voters are only cut off."""

from pytest import mark

from cases.rig import CONTROL, Cluster, eventually, expect, line, result, sync, until


def two_offices():
    cluster = Cluster(is_proxied=True, north=[3, 4, 5])
    near, far = cluster.device("operator", "near"), cluster.device("operator", "far")
    near.create("cap", 1)
    return cluster, near, far.sync()


def force_without_the_far_side(cluster):
    """Except in the control."""
    if not CONTROL:
        cluster.split([1, 2, 3, "near", "force"], [4, 5, "far"])
        force = ["cluster", "force-seam", "north", "--accept-selling-twice", *cluster.network.proxy("force")]
        until(lambda: cluster.command(*force).worked, 1)
        until(lambda: "north" in cluster.leaders(1, 2, 3) and "north" in cluster.leaders(4, 5))


def restock(office):
    until(lambda: "error" not in office.attempt("add_stock", items=[{"item": "cap", "count": 10}], key=office.name), 1)


@mark.fixed("K12")
def test_the_units_that_each_side_added_all_count():
    cluster, near, far = two_offices()
    force_without_the_far_side(cluster)
    restock(near)
    restock(far)
    cluster.heal()
    sync(near, far)

    def stock():
        return [item["stock"] for item in near.attempt("stock", item="cap").get("items", [])]

    until(stock)
    expect(eventually(lambda: stock() == [21], 20), f"1 + 10 + 10 comes to {stock()}")


@mark.fixed("K29")
def test_the_old_voters_call_no_restocked_item_sold_out():
    cluster, near, far = two_offices()
    far.sell(1, line("cap"))
    sync(far, near)
    force_without_the_far_side(cluster)
    restock(near)
    expect(not eventually(lambda: result(far.offer(2, line("cap"))) == "sold_out", 30, 1), "ten caps are on sale")
