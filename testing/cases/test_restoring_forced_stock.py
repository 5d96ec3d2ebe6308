"""Stock in a restore of a cluster whose seams had been forced."""

from cases.rig import CONTROL, Cluster, Device, expect, line, result, sync, until
from pytest import mark

CAP = {"scope": "tour", "item": "cap"}


def report(office: Device) -> dict[str, int]:
    items = until(lambda: office.attempt("stock", **CAP).get("items"))
    return {field: items[0][field] for field in ("stock", "free", "held", "sold", "frozen")}


def force(cluster: Cluster, scope: str) -> None:
    words = ["cluster", "force-seam", scope, "--accept-selling-twice", *cluster.network.proxy("force")]
    until(lambda: cluster.command(*words).worked, 1)
    until(lambda: scope in cluster.leaders(1, 2, 3) and scope in cluster.leaders(4, 5))


@mark.fixed("units-5")
def test_a_restore_freezes_no_unit_that_it_has_withdrawn() -> None:
    cluster = Cluster(is_proxied=True, spares=[1, 2], tour=[3, 4, 5], north=[3, 4, 5])
    near, far = cluster.device("operator", "near"), cluster.device("operator", "far")
    near.create("cap", 100, "tour")
    sync(near, far)

    # The old voters withdraw every cap, while the forced site sells five from its slice.
    cluster.split([1, 2, 3, "near", "force"], [4, 5, "far"])
    force(cluster, "tour")
    force(cluster, "north")
    until(lambda: "error" not in far.attempt("withdraw", **CAP, count=100, key="all"), 1)
    until(lambda: result(near.offer(1, line(**CAP, count=5))) == "confirmed", 1)
    near.ask("hand_back", **CAP)
    cluster.heal()
    sync(near, far)
    until(lambda: report(near)["stock"] <= 5)

    # New caps arrive, and the lowest of them are dealt to the site.
    near.ask("add_stock", scope="tour", items=[{"item": "cap", "count": 50}])
    if not CONTROL:
        near.prepare("cap", 10, "tour")
        until(lambda: near.held("cap"))
    sync(near, far)

    cluster.restore(cluster.backup())
    sync(near, far)
    until(lambda: cluster.command("release-frozen", "--accept-selling-twice").worked, 1)
    near.ask("hand_back")
    left = until(lambda: (now := report(near.sync()))["frozen"] == now["held"] == 0 and now)
    until(lambda: result(near.offer(2, line(**CAP, count=left["free"]))) == "confirmed", 1)
    sold, stock = 5 + left["free"], report(near.sync())["stock"]
    expect(sold <= stock, f"{sold} caps are confirmed, of a stock of {stock}")
