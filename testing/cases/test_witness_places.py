"""Telling a restart from a restore on an overlay, on FAT, and where files have no creation times."""

import shutil
from pathlib import Path

from pytest import mark

from cases.rig import CONTROL, NEW, V35, V36, Cluster, Device, expect, line, result, run
from cases.rig.processes import CLEANUP

STRACE = ["strace", "-f", "-o", "/dev/null", "-e"]
UNDATED = [] if CONTROL else [*STRACE, "inject=statx:error=ENOSYS"]


def sells_offline(till: Device, id: int) -> bool:
    return result(till.offline().offer(id, line("cap"), wait_ms=0)) == "confirmed"


@mark.fixed("field-2")
@mark.needs("namespaces")
def test_a_till_from_an_image_keeps_the_rights_that_it_takes_at_its_first_start() -> None:
    cluster = Cluster()
    cluster.office(cap=2)
    image, upper, work, root = folders = [Path(name).resolve() for name in ("image", "upper", "work", "root")]
    for folder in folders:
        folder.mkdir()
    till = cluster.device("till", disk=root).close()
    till.folder.rename(image / till.folder.name)
    if CONTROL:
        shutil.copytree(image, root, dirs_exist_ok=True)
    else:
        run("mount", "-t", "overlay", "overlay", "-o", f"lowerdir={image},upperdir={upper},workdir={work},userxattr", root).must()
        CLEANUP.callback(run, "umount", "--lazy", root)
    till.open().sync().hold("cap", count=2)
    till.sync().close()
    cluster.kill()
    expect(sells_offline(till.open(), 1), "a clean restart has cost the till its rights")


@mark.fixed("undated")
@mark.needs("strace")
def test_a_restore_is_noticed_where_files_have_no_creation_times_and_inodes_are_used_again() -> None:
    cluster = Cluster()
    cluster.office(cap=2)
    till = cluster.device("till", under=UNDATED)
    till.hold("cap", count=2)
    till.sync().close()
    cluster.kill()
    backup = Path(shutil.copytree(till.folder, "backup"))
    expect(sells_offline(till.open(), 1), "a restart passes for a restore")
    till.close()

    # The restore deletes what the backup lacks. The marker that it makes gets the inode of the one that it has deleted.
    [marker], [earlier] = till.folder.glob("witness.at-*"), backup.glob("witness.at-*")
    if CONTROL:
        marker.unlink()
    else:
        marker.rename(till.folder / earlier.name)
    for folder in till.folder.glob("witness.born-*"):
        shutil.rmtree(folder)
    shutil.copytree(backup, till.folder, dirs_exist_ok=True)
    expect(not sells_offline(till.open(), 2), "a restored till sells from its rights again")


@mark.fixed("undated")
@mark.needs("strace")
def test_a_till_that_has_no_birthmark_yet_keeps_its_rights() -> None:
    cluster = Cluster()
    cluster.office(cap=2)
    # While its name is taken, the witness is as an earlier release wrote it.
    obstacle = Path("till/witness.born-0")
    obstacle.parent.mkdir()
    obstacle.touch()
    till = cluster.device("till", under=UNDATED)
    till.hold("cap", count=2)
    till.sync().close()
    obstacle.unlink()
    cluster.kill()
    assert not list(till.folder.glob("witness.born-*"))
    for id in (1, 2):
        expect(sells_offline(till.open(), id), "an upgrade passes for a restore")
        till.close()


@mark.fixed("fat")
@mark.needs("strace")
@mark.parametrize("magic", ["444d0000", "b0ba1120", "46557365"], ids=["fat", "exfat", "fuse"])
def test_a_witness_on_fat_is_refused(magic: str) -> None:
    on_fat = [*STRACE, f"inject=statfs:poke_exit=@arg2={magic}", "-e", "inject=symlink,symlinkat:error=EPERM"]
    said = run(*([] if CONTROL else on_fat), NEW, "device", "--data", "till").said
    expect(("FAT" in said) != bool(CONTROL), said)


@mark.fixed("bearer")
@mark.parametrize("old", [V35, V36], ids=["35", "36"])
def test_a_till_keeps_its_rights_between_releases_whether_or_not_its_marker_bears_the_witness(old: str) -> None:
    cluster = Cluster(binary=old)
    cluster.office(cap=20)
    till = cluster.device("till")
    till.hold("cap", count=10)
    till.sync().close()
    cluster.kill()
    for turn, (binary, stop) in enumerate([(old, till.kill), (NEW, till.close), (old, till.close), (NEW, till.kill), (old, till.close)]):
        till.binary = binary
        till.open()
        expect(sells_offline(till, 2 * turn + 1) and sells_offline(till, 2 * turn + 2), f"turn {turn} passes for a restore")
        stop()
