"""Each idempotency key has one gateway, also through an upgrade and a restore."""

from pathlib import Path

from pytest import mark

from cases.rig import BEER, NEW, V35, Cluster, Gateway, expect, until


class Shop(Gateway):
    """One of several gateways."""

    def __init__(self, cluster: Cluster, number: int, *options: str, binary: str = NEW) -> None:
        self.binary = binary
        self.address = cluster.address(200 + number)
        self.folder = Path(f"web-{number}").resolve()
        self.start("--token", cluster.token(f"web-{number}", "gateway"), *options)

    def status_of(self, key: str) -> int:
        return self.call("/v1/sales", {"sale": f"north/fri/web/{key}", "lines": [BEER]}, key)[0]


@mark.fixed("owners-1")
def test_a_key_that_an_earlier_release_answered_keeps_its_gateway_when_another_is_added() -> None:
    cluster = Cluster()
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
