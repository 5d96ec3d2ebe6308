"""What outlasts a gateway's id, when that is revoked or moved."""

from pathlib import Path

from cases.rig import BEER, CONTROL, ENTRY, FRIDAY, Cluster, Gateway, eventually, expect, run, until
from pytest import mark


class SecondGateway(Gateway):
    def __init__(self, cluster: Cluster) -> None:
        self.binary, self.address, self.folder = cluster.binary, cluster.address(201), Path("web-b").resolve()
        self.start("--token", cluster.token("web-b", "gateway"), "--keys", "b-")


@mark.fixed("booth-1")
def test_a_web_ticket_admits_after_a_gateway_that_lost_its_disk_is_revoked() -> None:
    cluster = Cluster()
    first, second, gate = cluster.gateway(), SecondGateway(cluster), cluster.gate()
    sale = first.sell(1, ENTRY)["sale"]
    # The request has no key, so either gateway serves it.
    printer = first if CONTROL else second
    code = until(lambda: printer.call(f"/v1/orders/{sale}/codes")[1].get("codes"))[0]["code"]

    printer.process.kill()
    listed = [text.split() for text in cluster.must("cluster", "devices").splitlines()]
    revoked = cluster.command("cluster", "revoke", next(it[0] for it in listed if it[1] == printer.folder.name))
    revoked.must()
    scanned = gate.sync().ask("scan", code=code, day="fri")
    expect(scanned["verdict"] == "admitted", f"`revoke` said {revoked.said.strip()!r}, and a paid ticket now hears {scanned}")


@mark.fixed("booth-1")
def test_a_gateway_records_a_tills_line_once_for_each_of_its_days_and_an_archive_passes_over_that() -> None:
    cluster = Cluster()
    gateway, till, gate = cluster.gateway(), cluster.device("till"), cluster.gate()
    gate.ask("watch_gate", day="sat")
    sale = till.sell(1, ENTRY | {"count": 2, "days": ["fri", "sat"]})["sale"]
    till.sync()
    for _ in range(3):
        codes = until(lambda: gateway.call(f"/v1/orders/{sale}/codes")[1].get("codes"))
    recorded = [it for it in gateway.call("/v1/rows?prefix=gate/")[1]["rows"] if "/~north/" in it["key"]]
    expect(len(recorded) == 2, f"one line on two lists has these records: {recorded}")

    cluster.must("cluster", "revoke", "north/web")
    assert [gate.sync().ask("scan", code=it["code"], day="sat")["verdict"] for it in codes] == ["admitted"] * 2
    gate.sync()
    cluster.must("archive", "fri.archive", *FRIDAY, "--past", "sat")
    assert not cluster.alarms()


@mark.fixed("booth-1")
def test_a_gateway_that_is_cut_off_gives_codes_only_for_its_own_sales() -> None:
    cluster = Cluster()
    gateway, till = cluster.gateway(), cluster.device("till")
    own, other = gateway.sell(1, ENTRY)["sale"], till.sell(2, ENTRY)["sale"]
    till.sync()
    until(lambda: len(gateway.sales()) == 2)
    cluster.kill()
    expect([gateway.call(f"/v1/orders/{it}/codes")[0] for it in (own, other)] == [200, 503], "it gave codes that no server knows of")


@mark.fixed("booth-10")
@mark.parametrize("name", ["web", "shop"])
def test_a_lone_gateway_sells_after_it_is_moved_to_a_new_key(name: str) -> None:
    cluster = Cluster()
    gateway = cluster.gateway()
    gateway.sell(1, BEER)
    gateway.stop()
    if not CONTROL:
        run(cluster.binary, "move", "--data", gateway.folder, "--token", cluster.token(name, "gateway")).must()
    gateway.start()

    def sell() -> tuple[int, object]:
        return gateway.call("/v1/sales", {"sale": "north/fri/web/2", "lines": [BEER]}, "basket-2")

    expect(eventually(lambda: sell()[0] == 200, 30, 1), f"its /readyz is 200, and 30 s later a sale still gets {sell()}")
    # Nor does a later gateway wait for the old id.
    second = SecondGateway(cluster)
    until(lambda: second.call("/v1/sales", {"sale": "north/fri/web-b/1", "lines": [BEER]}, "b-1")[0] == 200, 0.5)
