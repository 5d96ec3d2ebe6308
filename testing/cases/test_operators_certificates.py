"""Operators' certificates: what outlives their revocation, and where they do less than the root key."""

import shutil

from cases.rig import CONTROL, V35, V36, Cluster, Device, eventually, expect, run, until
from cases.test_root_in_a_safe import lock_away
from pytest import mark

CATALOG = "scope,item,stock,price\nnorth,{item},100,{price}\n"


def revoke_with_the_root(cluster: Cluster, name: str) -> None:
    """Follows "When a key leaks": it revokes the certificate, and then every device that either list shows."""
    safe = cluster.folder.parent / "safe"
    (cluster.folder.parent / "safe-is-shut").rename(safe)
    said = cluster.must("operator", "revoke", name) + "\n" + cluster.must("cluster", "devices")
    for device in {words[0] for words in map(str.split, said.splitlines()) if words and len(words[0]) == 16}:
        cluster.must("cluster", "revoke", device)
    safe.rename(cluster.folder.parent / "safe-is-shut")


@mark.fixed("oncall-1")
def test_a_revoked_certificate_imports_nothing():
    cluster = Cluster()
    if not CONTROL:
        cluster.load(CATALOG.format(item="pass", price="45.00")).must()
    lock_away(cluster)
    revoke_with_the_root(cluster, "ada")
    assert "has been revoked" in cluster.command("cluster", "show").said

    worked, said = cluster.load(CATALOG.format(item="made-up", price="0.01"))
    expect(not worked, f"a directory whose only certificate is revoked has changed the catalog: {said}")


@mark.fixed("oncall-4")
def test_a_running_server_that_a_certificate_replaces_is_shut_out():
    cluster = Cluster(spares=[4])
    if not CONTROL:
        lock_away(cluster)
    # A plain `replace` usually meets this too, unless it asks before the removed server has stopped serving.
    cluster.must("cluster", "drain", 1)
    cluster.must("cluster", "remove-server", 1, "--no-wait")
    until(lambda: cluster.status(1).get("serving") is False)
    said = [cluster.must("cluster", "replace", 1) for _ in range(2)][-1]
    expect("is shut out" in said, said)


@mark.fixed("oncall-1")
def test_the_importer_that_an_earlier_release_kept_ends_with_the_first_certificate():
    cluster = Cluster()
    token = run(V35, "token", "--home", "tour", "--name", "importer", "--role", "operator", "--cluster", cluster.folder).must()
    kept = Device("importer").open("--token", token.split()[-1]).sync()
    kept.close()
    if not CONTROL:
        shutil.copytree(kept.folder, cluster.folder / "importer")
    lock_away(cluster)
    kept.open()
    expect(not (cluster.folder / "importer").exists(), "the directory still has an operator's device")
    expect(CONTROL or eventually(lambda: kept.status("barred"), 30), "a copy of that device can still change stock")


@mark.fixed("latch-2")
def test_an_import_of_an_earlier_release_that_reached_no_server_stops_no_later_one() -> None:
    cluster, catalog = Cluster(binary=V36), CATALOG.format(item="pass", price="45.00")
    cluster.kill()
    if not CONTROL:
        assert not cluster.load(catalog).worked and (cluster.folder / "importer").exists()
    cluster.install()
    cluster.start()
    cluster.wait_until_well()
    expect(*cluster.load(catalog))
