"""What is revoked stays revoked, whatever restarts, breaks or is restored."""

import time

from pytest import mark

from cases.rig import ENTRY, Cluster, Device, Refused, eventually, expect, sync, until
from cases.test_nearby import meet, revoke_on_site


@mark.fixed("runbook-1")
def test_a_device_is_revoked_by_name_when_all_its_hosts_are_beyond_a_split():
    cluster = Cluster(is_proxied=True, north=[4, 5, 6])
    stolen = cluster.device("till", "stolen").sync()
    cluster.split({1, 2, 3}, {4, 5, 6, "stolen"})
    expect(*cluster.command("cluster", "revoke", "north/stolen", *cluster.network.proxy("operator")))
    expect(eventually(lambda: stolen.status("barred"), 60), "its own hosts go on serving it")


@mark.fixed("design-6")
def test_a_revocation_on_site_outlives_damage_to_the_neighbours_file():
    cluster = Cluster(is_proxied=True)
    stolen, gate = cluster.device("till", "stolen"), cluster.gate(options=cluster.nearby)
    cluster.network.split({gate.name})
    ticket = stolen.offline().sell(1, ENTRY, codes=True)
    revoke_on_site(cluster, stolen, gate)
    (gate.close().folder / "nearby").write_bytes(b"damaged")
    expect(gate.open().scan(ticket) == "refused", "the gate admits the stolen till's code")


@mark.fixed("design-6")
def test_a_neighbours_scan_outlives_a_restart_without_nearby():
    cluster = Cluster()
    till, one, other = cluster.device("till"), *(cluster.gate(name, options=cluster.nearby) for name in ("one", "other"))
    ticket, *probes = (till.sell(id, ENTRY, codes=True) for id in range(60))
    sync(till, one, other)
    meet(one, other)
    cluster.kill()
    assert all(one.scan(it) == "admitted" for it in (ticket, *probes))
    until(lambda: other.scan(probes.pop()) != "admitted", 1)  # Hints come in order.
    other.options = []
    expect(other.close().open().scan(ticket) != "admitted", "the gate forgets who has come in")


@mark.fixed("design-6")
def test_a_gate_brings_a_revocation_again_that_a_restore_has_lost():
    cluster = Cluster()
    stolen, gate = cluster.device("till", "stolen").sync(), cluster.gate(options=cluster.nearby)
    backup = cluster.backup()
    revoke_on_site(cluster, stolen, gate)
    until(lambda: stolen.status("barred"))
    time.sleep(10)  # The gate's next check-ins tell it that the servers have it.
    cluster.restore(backup)
    expect(eventually(lambda: "revoked" in cluster.must("cluster", "devices"), 60, 1), "the restore has let the till back in")


@mark.fixed("K55")
def test_a_used_token_is_refused_after_a_restore_and_its_device_is_not():
    cluster = Cluster()
    backup, token = cluster.backup(), cluster.token("till", "till")
    first = Device("first").open("--token", token).sync().close()
    cluster.restore(backup)
    said = ""
    try:
        Device("second").open("--token", token)
    except Refused as refusal:
        said = str(refusal)
    expect("restored" in said, f"one token has enrolled two devices: {said}")
    first.open("--token", token).sync()
    cluster.device("till", "new")
