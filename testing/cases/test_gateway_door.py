"""Every route of a gateway that is revoked, copied or set up otherwise, and under each shipped role."""

import json
import shutil
import tomllib
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CLONE, CONTROL, ENTRY, Cluster, Gateway, Refused, eventually, expect, sync, until
from cases.rig.processes import Json

ROLES = (CLONE / "docs/roles.toml").read_text()
PATHS = json.loads((CLONE / "crates/gateway/src/openapi.json").read_text())["paths"]
KEYED = {path for path, methods in PATHS.items() if "IdempotencyKey" in json.dumps(methods.get("post", {}))}
# The shipped role, which may also change stock, the catalog and the shop's own rows.
SHOP = "\n[role.shop]" + ROLES.split("[role.gateway]")[1].split("\n[")[0] + "change_stock = true\n"
SHOP = SHOP.replace('"@home:gateway/"', '"@home:gateway/", "@home:basket/", "*:catalog/"')


def keyed_requests(gateway: Gateway, turn: str) -> dict[str, Json]:
    """One for each route that takes a key. Each succeeds if they are sent in order."""
    refunded, transferred, last = [gateway.sell(f"{turn}-{number}", ENTRY, tender="card")["sale"] for number in range(3)]
    reserved = gateway.call("/v1/reservations", {"sale": f"north/fri/web/{turn}-reserved", "lines": [BEER]})[1]["sale"]
    edits = [{"set": f"basket/{turn}", "value": "paid"}]
    requests: dict[str, Json] = {
        "/v1/corrections": {"sale": last, "tender": "cash"},
        "/v1/voids": {"sale": last},
        "/v1/sales": {"sale": f"north/fri/web/{turn}", "lines": [BEER], "edits": edits},
        "/v1/reservations/confirmations": {"sale": reserved, "edits": edits},
        "/v1/refunds": {"sale": refunded, "edits": edits},
        "/v1/transfers": {"sale": transferred, "to": {"name": "Grace"}},
        "/v1/commits": {"edits": edits},
        "/v1/stock/additions": {"items": [{"item": "cap", "count": 2}]},
        "/v1/stock/withdrawals": {"item": "cap", "count": 1},
        "/v1/items": {"item": turn, "title": "Spare"},
        "/v1/items/deletions": {"item": turn},
        "/v1/currency": {"currency": "GBP"},
    }
    assert set(requests) == KEYED
    return requests


class Shop:
    """A gateway that has answered a key at every route, and a further request for each."""

    def __init__(self) -> None:
        self.cluster = Cluster(roles=SHOP)
        self.cluster.office(cap=5, old=1, new=1)
        self.gateway = self.cluster.gateway("shop")
        self.restart("--write", "basket/")
        self.old = keyed_requests(self.gateway, "old")
        self.answers = {path: self.gateway.call(path, body, f"old {path}") for path, body in self.old.items()}
        assert all(status in (200, 202) for status, _ in self.answers.values()), str([it for it in self.answers.values() if it[0] > 202])
        self.new = keyed_requests(self.gateway, "new")

    def restart(self, *options: str) -> None:
        self.gateway.stop()
        self.gateway.start(*options)

    def expect_replays(self, statuses: tuple[int, ...] = (200, 202)) -> None:
        for path, body in self.old.items():
            status, answer = self.gateway.call(path, body, f"old {path}")
            expect(status in statuses and answer == self.answers[path][1], f"an answered key at {path} now gets {status} {answer}")

    def statuses_of_new_keys(self) -> dict[str, int]:
        return {path: self.gateway.call(path, body, f"new {path}")[0] for path, body in self.new.items()}


@mark.fixed("money-1")
def test_a_revoked_gateway_only_replays_and_never_with_a_200() -> None:
    shop = Shop()
    if not CONTROL:
        shop.cluster.must("cluster", "revoke", "north/web")
        until(lambda: shop.gateway.call("/v1/status")[1]["barred"] == "revoked")
        statuses = shop.statuses_of_new_keys()
        expect(set(statuses.values()) == {503}, f"new keys get {statuses}")
    shop.expect_replays((200, 202) if CONTROL else (202,))


@mark.fixed("money-11")
def test_a_gateway_without_write_replays_every_key_and_refuses_only_new_edits() -> None:
    shop = Shop()
    shop.restart(*(["--write", "basket/"] if CONTROL else []))
    shop.expect_replays()
    for path, status in shop.statuses_of_new_keys().items():
        expect((status == 422) == ("edits" in shop.new[path] and not CONTROL), f"a new key at {path} gets {status}")


@mark.fixed("money-11")
def test_a_gateway_whose_role_now_only_reads_calls_no_answered_key_rejected() -> None:
    shop = Shop()
    if not CONTROL:
        Path("roles.toml").write_text(ROLES + SHOP.replace('write = ["@home:gateway/", ', "write = ["))
        shop.cluster.must("cluster", "set-roles", Path("roles.toml").resolve())
        until(lambda: shop.restart() or shop.gateway.call("/v1/status")[1]["only_reads"])
    statuses = {path: shop.gateway.call(path, body, f"old {path}")[0] for path, body in shop.old.items()}
    expect(set(statuses.values()) <= {200, 202, 503}, f"answered keys get {statuses}")


@mark.fixed("money-2")
def test_a_copy_serves_only_on_an_operators_word_and_the_original_then_does_not() -> None:
    shop = Shop()
    gateway, original = shop.gateway, shop.gateway.folder
    gateway.stop()
    if CONTROL:
        gateway.start()
        return shop.expect_replays()
    gateway.folder = Path(shutil.copytree(original, "copy"))
    # The second start no longer finds a restore.
    for _ in range(2):
        expect(is_refused_as_a_copy(gateway), "a copy serves unasked")
    (gateway.folder / "is-a-copy").unlink()
    for number in range(2):
        gateway.start()
        shop.expect_replays()
        gateway.sell(number, BEER)
        gateway.stop()
    gateway.folder = original
    expect(is_refused_as_a_copy(gateway), "the original serves although its copy has taken over")


def is_refused_as_a_copy(gateway: Gateway) -> bool:
    try:
        gateway.start()
    except Refused as refusal:
        return "is-a-copy" in str(refusal)
    return False


@mark.fixed("money-2")
def test_a_running_gateway_stops_once_its_copy_has_taken_over() -> None:
    cluster = Cluster()
    gateway = cluster.gateway()
    gateway.stop()
    shutil.copytree(gateway.folder, "copy")
    gateway.start()
    original = gateway.process
    if not CONTROL:
        gateway.folder, gateway.address = Path("copy").resolve(), cluster.address(201)
        expect(is_refused_as_a_copy(gateway), "a copy serves unasked")
        (gateway.folder / "is-a-copy").unlink()
        gateway.start()
        expect(eventually(lambda: original.poll() is not None, 60), "both copies serve")
    gateway.sell(1, BEER)


@mark.fixed("units-1")
@mark.parametrize("role", tomllib.loads(ROLES)["role"])
def test_no_read_of_a_gateway_depends_on_which_site_holds_the_stock(role: str) -> None:
    cluster = Cluster(south=[1, 2, 3])
    office = cluster.office("tour", cap=100, arena=["1A", "1B"])
    own, other = cluster.device("till", "own"), cluster.device("till", "other", home="north" if CONTROL else "south")
    sale = own.sell(1, ENTRY)["sale"]
    sync(own, office)
    try:
        gateway = cluster.gateway(role)
    except Refused as refusal:
        assert role not in ("gateway", "follower") and "may not" in str(refusal), refusal
        return
    queries = {"/v1/stock": "scope=tour&item=cap", "/v1/items": "scope=tour", "/v1/seats": "scope=tour&item=arena",
               "/v1/takings": "day=fri", "/v1/rows": "prefix=order/"}
    reads = [path for path, methods in PATHS.items() if "get" in methods and path != "/v1/changes"]
    paths = [f"{path.replace('{site}/{day}/{stall}/{id}', sale)}?{queries.get(path, '')}" for path in reads]
    before = {path: gateway.call(path)[0] for path in paths}
    assert role != "gateway" or set(before.values()) == {200}, before
    other.prepare("cap", 10, "tour")
    other.hold("arena", scope="tour", seats=["1A"])
    until(lambda: other.held("cap"))
    sync(other, office)
    after = {path: gateway.call(path)[0] for path in paths}
    expect(after == before, f"the reads were {before}, and are {after}")
