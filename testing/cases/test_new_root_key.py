"""What a restore under a new root key keeps of the old directory and the old cluster."""

from pathlib import Path

from cases.rig import CONTROL, ENTRY, NEW, Cluster, expect, run
from pytest import mark


def replace_the_root(cluster: Cluster, backup: str, config: str = "founding.toml") -> None:
    """Follows "When a key leaks" in docs/operators.md."""
    old, cluster.folder = cluster.folder, Path("fresh").resolve()
    run(NEW, "init", cluster.folder, "--config", config).must()
    assert "--old-cluster" in cluster.command("restore", backup, "--into", "rehearsal", "--accept-another-cluster").said
    cluster.restore(backup, "--accept-another-cluster", "--old-cluster", old)
    cluster.recovery("--accept-losing-edits")


@mark.fixed("oncall-2")
def test_a_buyer_stays_erased_after_a_restore_under_a_new_root_key():
    cluster = Cluster()
    till = cluster.device("till")
    sale = till.sell(1, ENTRY, customer={"name": "Ada Lovelace"})
    till.sync()
    backup = cluster.backup()
    cluster.must("erase", sale["sale"])
    if CONTROL:
        cluster.restore(backup)
        cluster.accept_losses()
    else:
        replace_the_root(cluster, backup)
    expect("Lovelace" not in str(cluster.export()), "the erased buyer is back, although the old directory had recorded the erasure")


@mark.fixed("oncall-2")
def test_a_stolen_till_stays_revoked_after_a_restore_under_a_new_root_key():
    cluster = Cluster()
    stolen = cluster.device("till", "stolen").sync().offline()
    backup = cluster.backup()
    cluster.must("cluster", "revoke", "north/stolen")
    forged = stolen.sell(1, ENTRY, codes=True)
    if CONTROL:
        cluster.restore(backup)
        cluster.recovery("--accept-losing-edits")
    else:
        replace_the_root(cluster, backup)
    expect(cluster.gate().scan(forged) != "admitted", "a gate admits the tickets of a till that was revoked")


@mark.fixed("oncall-6")
def test_a_narrow_role_stays_narrow_after_a_restore_under_a_new_root_key():
    cluster = Cluster()
    cluster.kill()
    # deploy/founding.toml lets a cluster replace a shipped role. This one's supervisors may only read.
    Path("own.toml").write_text(Path("founding.toml").read_text() + '[role.supervisor]\nread = ["@home:order/"]\n')
    cluster.folder = Path("own").resolve()
    run(NEW, "init", cluster.folder, "--config", "own.toml").must()
    for number in cluster.servers:
        cluster.add(number, disk=cluster.folder)
    cluster.wait_until_well()
    till = cluster.device("till")
    sale = till.sell(1, ENTRY)["sale"]
    till.sync()
    assert "error" in cluster.device("supervisor", "before").attempt("refund", sale=sale)

    # The manual asks for a file "with the cluster's servers and scopes".
    replace_the_root(cluster, cluster.backup(), "own.toml" if CONTROL else "founding.toml")
    expect("error" in cluster.device("supervisor", "after").attempt("refund", sale=sale), "a role that could only read now refunds")
