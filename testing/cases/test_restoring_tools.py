"""A restored till knows it, whatever the tool does with the witness's marker and birthmark."""

import shutil
from pathlib import Path

from cases.rig import CONTROL, Cluster, expect, result, seat
from pytest import mark

UNDATED = ["strace", "-f", "-o", "/dev/null", "-e", "inject=statx:error=ENOSYS"]


def restore_tracking_renames(backup: Path, folder: Path) -> None:
    """As `rclone sync --track-renames` does. A surplus file with the bytes of a missing one takes its name, except in the control."""
    missing = {path.name: path.read_bytes() for path in backup.iterdir() if path.is_file() and not (folder / path.name).exists()}
    for surplus in [path for path in folder.iterdir() if not (backup / path.name).exists()]:
        if surplus.is_dir():
            shutil.rmtree(surplus)
            continue
        twins = [name for name, content in missing.items() if content == surplus.read_bytes()]
        if twins and not CONTROL:
            surplus.rename(folder / twins[0])
            del missing[twins[0]]
        else:
            surplus.unlink()
    shutil.copytree(backup, folder, dirs_exist_ok=True)


@mark.bug("native-1")
def test_a_restore_that_tracks_renames_is_noticed() -> None:
    cluster = Cluster()
    cluster.office(arena=["1A", "1B", "1C", "1D"])
    till = cluster.device("till")
    till.hold("arena", seats=["1A"])
    backup = Path(shutil.copytree(till.sync().close().folder, "backup"))
    cluster.kill()
    till.open().offline().sell(1, seat("1A"), wait_ms=0)

    restore_tracking_renames(backup, till.close().folder)
    again = till.open().offline().offer(2, seat("1A"), wait_ms=0)
    expect(result(again) != "confirmed", f"seat 1A is sold twice, and the till says restored: {till.events[0]['restored']}")


@mark.bug("native-2")
@mark.needs("strace")
def test_a_restore_that_deletes_only_files_is_noticed() -> None:
    """Files have no creation times, as on Android. The restore is `rm till/*; cp -a backup/. till`. The control's is `rm -r`."""
    cluster = Cluster()
    cluster.office(arena=["1A", "1B", "1C", "1D"])
    till = cluster.device("till", under=UNDATED)
    till.hold("arena", seats=["1A"])
    backup = Path(shutil.copytree(till.sync().close().folder, "backup"))
    cluster.kill()
    till.open().offline().sell(1, seat("1A"), wait_ms=0)
    till.close()

    # ext4 gives new files the inodes that it has just freed. Here the witness and its marker keep theirs, on any file system.
    [marker], [earlier] = till.folder.glob("witness.at-*"), backup.glob("witness.at-*")
    marker.rename(till.folder / earlier.name)
    for path in till.folder.iterdir():
        if path.is_dir() and CONTROL:
            shutil.rmtree(path)
        elif path.is_file() and path.name not in ("witness", earlier.name):
            path.unlink()
    shutil.copytree(backup, till.folder, dirs_exist_ok=True)

    again = till.open().offline().offer(2, seat("1A"), wait_ms=0)
    expect(result(again) != "confirmed", f"seat 1A is sold twice, and the till says restored: {till.events[0]['restored']}")
