"""Repeats of an answered key, after the gateway's options have changed."""

from cases.rig import BEER, CLONE, CONTROL, Cluster, expect
from pytest import mark

# The shipped role, which may also keep the shop's own rows.
GATEWAY = (CLONE / "docs/roles.toml").read_text().split("[role.gateway]")[1]
SHOP = "\n[role.shop]" + GATEWAY.replace('"@home:gateway/"', '"@home:gateway/", "@home:basket/"')


@mark.fixed("money-11")
def test_a_confirmation_with_edits_keeps_its_answer_once_the_gateway_runs_without_write() -> None:
    gateway = Cluster(roles=SHOP).gateway("shop")
    gateway.stop()
    gateway.start("--write", "basket/")
    sale = gateway.call("/v1/reservations", {"sale": "north/fri/web/1", "lines": [BEER]})[1]["sale"]
    confirmation = {"sale": sale, "tender": "card", "edits": [{"set": "basket/1", "value": "paid"}]}
    first = gateway.call("/v1/reservations/confirmations", confirmation, "basket-1")
    assert first[0] in (200, 202), first

    gateway.stop()
    gateway.start(*(["--write", "basket/"] if CONTROL else []))
    status, again = gateway.call("/v1/reservations/confirmations", confirmation, "basket-1")
    expect(again == first[1] or status == 503, f"the sale stands, but its key now answers {status} {again}")
