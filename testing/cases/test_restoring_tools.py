"""A restored till knows it, whatever the tool does with the witness's marker and birthmark."""

import shutil
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cases.rig import BEER, CONTROL, Cluster, expect, result, run, seat
from pytest import mark

# With -D the device is the child, so a kill reaches it.
UNDATED = ["strace", "-D", "-f", "-o", "/dev/null", "-e", "inject=statx:error=ENOSYS"]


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


@mark.fixed("native-1")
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


@mark.fixed("native-2")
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


TOOLS = {
    "over": "cp -a backup/. till",
    "plain": "cp -r backup/. till",
    "files deleted": "rm -f till/* 2>/dev/null; cp -a backup/. till",
    "all files deleted": "find till -type f -delete && cp -a backup/. till",
    "folder deleted": "rm -r till && cp -a backup till",
    "surplus deleted": "for it in $(ls till); do [ -e backup/$it ] || rm -r till/$it; done; cp -a backup/. till",
    "tar": "tar -C backup -cf - . | tar -C till -xf -",
}


@mark.fixed("native-1")
@mark.needs("strace")
@mark.parametrize("is_dated", [True, False], ids=["dated", "undated"])
@mark.parametrize("is_closed", [True, False], ids=["closed", "killed"])
def test_every_tool_is_noticed_and_no_restart_is(is_dated: bool, is_closed: bool) -> None:
    cluster = Cluster()
    till = cluster.device("till", under=[] if is_dated else UNDATED)

    def restart(meanwhile: Callable[[], object]) -> bool:
        if is_closed:
            till.close()
        else:
            till.kill()
        meanwhile()
        return bool(till.open().events[0]["restored"])

    till.sync()
    for number, tool in enumerate([*TOOLS, "renames"]):
        shutil.rmtree("backup", ignore_errors=True)
        expect(not restart(lambda: shutil.copytree(till.folder, "backup")), f"the restart before {tool} passes for a restore")
        till.sell(number, BEER)
        by_command = partial(run, "sh", "-c", TOOLS.get(tool, ""))
        by_renames = partial(restore_tracking_renames, Path("backup"), till.folder)
        expect(restart(by_command if tool in TOOLS else by_renames), f"{tool} goes unnoticed")
