"""A reservation's name without its stamp, at another gateway of its site."""

from cases.rig import BEER, CONTROL, Cluster, expect, until
from cases.test_gateway_keys import Shop
from pytest import mark


@mark.fixed("money-8")
def test_a_gateway_does_not_deny_a_sale_that_another_has_confirmed_while_cut_off() -> None:
    cluster = Cluster(is_proxied=True)
    first = Shop(cluster, 1, *cluster.network.proxy("first"))
    second = Shop(cluster, 2, "--keys", "b")
    until(lambda: second.status_of("b0") == 200)

    status, reserved = first.call("/v1/reservations", {"sale": "north/fri/web/1001", "lines": [BEER]})
    assert status == 201
    named = {"sale": reserved["sale"] if CONTROL else "north/fri/web/1001"}
    cluster.network.split({"first"}, {1, 2, 3})
    assert first.call("/v1/reservations/confirmations", named, "a1001")[0] == 202

    # The shop has lost that answer, and gives the basket up at the gateway that is still ready.
    cancelled = second.call("/v1/reservations/cancellations", named)
    confirmed = second.call("/v1/reservations/confirmations", named, "b1001")
    is_denied = cancelled[0] == 200 or confirmed[1].get("error", {}).get("state") in ("ended", "lost")
    expect(not is_denied, f"the sale stands, but the shop is told to reverse its charge: {cancelled} {confirmed}")
