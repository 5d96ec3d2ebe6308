"""The files that commands write, on plain file systems, from a read-only directory, and while servers are silent."""

import shutil
from pathlib import Path

from pytest import mark

from cases.rig import BEER, CONTROL, FRIDAY, NEW, Cluster, expect, run, until
from cases.rig.processes import CLEANUP

# The answers of exFAT through FUSE.
REFUSALS = ["-e", "inject=link,linkat:error=EPERM", "-e", "inject=renameat2:error=EINVAL"]
NO_LINKS = [] if CONTROL else ["strace", "-f", "-o", "/dev/null", *REFUSALS]


def cluster_with_a_sale() -> Cluster:
    cluster = Cluster()
    till = cluster.device("till")
    till.sell(1, BEER)
    till.sync()
    return cluster


@mark.fixed("field-1")
@mark.needs("strace")
def test_files_are_written_where_there_are_no_hard_links() -> None:
    cluster, export = cluster_with_a_sale(), ["export", "north", "--orders", "orders.csv", "--ledger", "ledger.csv"]
    for words in (["backup", "fri.backup"], export, export, ["archive", "fri.archive", *FRIDAY]):
        worked, said = cluster.command(*words, under=NO_LINKS)
        expect(worked, said)
    expect(all(Path(name).stat().st_size for name in ("fri.backup", "orders.csv", "ledger.csv", "fri.archive")), "a file is empty")
    expect(not list(Path().glob(".*seamline*")), "a hidden file is left")


@mark.fixed("field-1")
@mark.needs("setpriv")
def test_a_backup_goes_into_a_folder_that_cannot_be_listed() -> None:
    cluster, drop = Cluster(), Path("drop")
    drop.mkdir(0o700 if CONTROL else 0o300)
    CLEANUP.callback(drop.chmod, 0o700)
    unprivileged = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] if run("ls", drop)[0] else []
    assert CONTROL or not run(*unprivileged, "ls", drop)[0]
    expect(*cluster.command("backup", drop / "fri.backup", under=unprivileged))


@mark.fixed("field-3")
@mark.needs("namespaces")
def test_commands_that_only_read_work_from_a_read_only_directory_after_the_cluster_has_changed() -> None:
    cluster, secret = Cluster(), Path("secret").resolve()
    till = cluster.device("till")
    sale = till.sell(1, BEER, customer={"name": "Ada"})["sale"]
    till.sync()
    shutil.copytree(cluster.folder, secret)
    run("mount", "--bind", secret, secret).must()
    CLEANUP.callback(run, "umount", "--lazy", secret)
    if not CONTROL:
        run("mount", "-o", "remount,bind,ro", secret).must()
    cluster.must("cluster", "add-scope", "south", "--hosts", "1,2,3")
    cluster.must("erase", sale)
    lookups = [["cluster", it] for it in ("show", "devices", "quarantine", "recovery")]
    for words in (["backup", "fri.backup"], ["export", "north", "--orders", "orders.csv"], ["status"], *lookups):
        expect(*run(NEW, *words, "--cluster", secret))
    if not CONTROL:
        expect(not run(NEW, "cluster", "revoke", till.id, "--cluster", secret)[0], "a revocation is not on record for a restore")


@mark.fixed("user-3")
def test_nothing_that_must_be_a_file_seems_to_go_to_standard_output() -> None:
    cluster, name = cluster_with_a_sale(), "file" if CONTROL else "-"
    expect(CONTROL or cluster.must("backup", name).startswith("seamline backup, format"), "the pipe has no backup")
    worked, said = cluster.command("archive", name, *FRIDAY)
    expect(CONTROL or (not worked and "standard output" in said), said)
    expect(not Path("-").exists(), "there is a file named -")


@mark.fixed("house-backup")
def test_no_backup_or_export_passes_for_whole_after_one_silence_and_one_restart() -> None:
    cluster = Cluster(south=[2, 3, 4])
    cluster.kill(4)
    if not CONTROL:
        cluster.kill(2)
        cluster.start(2)
    until(lambda: cluster.serves(1, 2, 3) and "north" in cluster.leaders(1, 2, 3))
    for words in (["backup", "fri.backup"], ["export", "north", "--orders", "orders.csv"]):
        worked, said = cluster.command(*words)
        expect(CONTROL or not (worked or Path(words[-1]).exists()), f"{words[0]} may lack sales, and succeeds: {said}")
        assert CONTROL or "server 4 is silent" in said, said
        cluster.must(*words, "--accept-missing-edits")
    said = cluster.must("backup", "part.backup", "--partial")
    expect(CONTROL or "PARTIAL" in said, said)
