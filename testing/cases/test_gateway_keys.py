"""Each idempotency key has one gateway, also through an upgrade and a restore."""

import json
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, NEW, V35, Cluster, Gateway, eventually, expect, until


class Shop(Gateway):
    """One of several gateways."""

    def __init__(self, cluster: Cluster, number: int, *options: str, binary: str = NEW, name: str = "") -> None:
        self.binary = binary
        self.address = cluster.address(200 + number)
        self.folder = Path(f"web-{number}").resolve()
        self.start("--token", cluster.token(name or f"web-{number}", "gateway"), *options)

    def status_of(self, key: str) -> int:
        return self.call("/v1/sales", {"sale": f"north/fri/web/{key}", "lines": [BEER]}, key)[0]


def gateway_ids(cluster: Cluster) -> set[str]:
    listed = [json.loads(text) for text in cluster.must("cluster", "devices", "--json").splitlines() if text.startswith("{")]
    return {it["device"] for it in listed if it["name"].startswith("web-")}


@mark.fixed("owners-1")
def test_a_key_that_an_earlier_release_answered_keeps_its_gateway_when_another_is_added() -> None:
    cluster = Cluster.at_format_35()
    first = Shop(cluster, 1, binary=V35)
    second = Shop(cluster, 2, "--keys", "b")
    assert first.status_of("b1") == 200
    expect([second.status_of(key) for key in ("b1", "b2")] in ([421, 503], [503, 503]), "it sells beside one that heeds nobody")
    first.stop()
    first.binary = NEW
    first.start()
    until(lambda: second.status_of("b2") == 200)
    statuses = {key: (first.status_of(key), second.status_of(key)) for key in ("a1", "b1", "b2")}
    expect(statuses == {"a1": (200, 421), "b1": (200, 421), "b2": (421, 200)}, str(statuses))


@mark.fixed("owners-1")
def test_a_restore_from_before_a_gateway_was_added_leaves_each_key_one_gateway() -> None:
    cluster = Cluster()
    first = Shop(cluster, 1)
    backup = cluster.backup()
    second = Shop(cluster, 2, "--keys", "b")
    until(lambda: second.status_of("b1") == 200)
    second.stop()
    cluster.restore(backup)
    cluster.accept_losses("web-2")
    until(lambda: first.status_of("a1") == 200)
    expect(first.status_of("b1") == 421, "it took a key of the gateway that the restore lost")
    second.start("--keys", "b")
    until(lambda: second.status_of("b2") == 200)
    expect([first.status_of("b2"), second.status_of("a1"), second.status_of("b1")] == [421, 421, 200], "a key has two gateways")


@mark.fixed("owners-2")
@mark.parametrize("name", ["web-1", "web-2"], ids=["outbid-by-a-namesake", "started-beside-a-dead-one"])
def test_the_only_gateway_left_takes_the_keys_of_a_revoked_one_with_no_restart(name: str) -> None:
    cluster = Cluster()
    first = Shop(cluster, 1)
    assert first.status_of("early") == 200
    [first_id] = gateway_ids(cluster)
    second = Shop(cluster, 2, name=name)
    [second_id] = gateway_ids(cluster) - {first_id}
    gone, left = (second, first) if name == "web-1" else (first, second)
    until(lambda: gone.status_of("late") == 200)
    assert left.status_of("next") == 421
    gone.stop()
    cluster.must("cluster", "revoke", first_id if gone is first else second_id)
    expect(eventually(lambda: left.status_of("next") == 200, 60), "it sends new keys to a revoked gateway")
    expect(left.status_of("late") == (200 if name == "web-1" else 421), "an answered key has changed its gateway")
    expect(len(cluster.confirmed()) == 3, "a key has sold twice")


@mark.fixed("owners-3")
def test_a_gateway_that_is_upgraded_while_servers_are_out_of_touch_repeats_its_answers_and_holds_only_new_keys() -> None:
    cluster = Cluster.at_format_35()
    shop = Shop(cluster, 1, binary=V35)
    assert shop.status_of("old") == 200
    shop.stop()
    cluster.kill(1, 3)
    cluster.start(1)
    until(lambda: cluster.serves(1, 2))
    shop.binary = NEW
    shop.start()
    expect([shop.status_of("old"), shop.status_of("new")] in ([200, 503], [202, 503]), "it cannot know that it has no rival")
    cluster.start(3)
    expect(eventually(lambda: shop.status_of("new") == 200, 60), "it still waits")
    expect(len(cluster.confirmed()) == 2, "a key has sold twice")


@mark.bug("owners-4")
def test_the_prefix_of_a_revoked_gateway_goes_back_to_the_one_with_a_shorter_prefix() -> None:
    cluster = Cluster()
    first = Shop(cluster, 1)
    [first_id] = gateway_ids(cluster)
    if not CONTROL:
        second = Shop(cluster, 2, "--keys", "b")
        until(lambda: second.status_of("b1") == 200)
        second.stop()
        cluster.must("cluster", "revoke", *gateway_ids(cluster) - {first_id})
    first.stop()
    first.start()
    expect(eventually(lambda: first.status_of("b2") == 200, 15), "the only gateway sends new keys to a revoked one")
