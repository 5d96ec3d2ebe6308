"""Cuts the power under a device on real file systems, to check that the sync of its marker saves the marker's name.

Each file system is an image under a loop device. A cut is a clone of that image, taken in one instant while the device
commits: it has what the kernel had sent to the disk, and nothing from the cache. It never reorders the disk's own writes.
"""

import argparse
import contextlib
import os
import random
import shutil
import signal
import sys
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from fcntl import ioctl
from pathlib import Path

from cases.rig import Cluster, Device, run
from cases.rig.processes import CLEANUP

FICLONE = 0x40049409
FILE_SYSTEMS = {
    "ext4": ["mkfs.ext4", "-q"],
    "ext4, data=writeback": ["mkfs.ext4", "-q"],
    "ext4 with fast commits": ["mkfs.ext4", "-q", "-O", "fast_commit"],
    "ext4 with no journal": ["mkfs.ext4", "-q", "-O", "^has_journal"],
    "xfs": ["mkfs.xfs", "-q"],
    "btrfs": ["mkfs.btrfs", "-q"],
}
EDITS = [{"add": "visits", "amount": 1}]
FAULTS = ("lost a synced name", "lost a commit", "passed for a restore", "missed a restore")


@dataclass
class Cut:
    image: Path
    commits: int
    marker: int
    # The device's files, from just before the last of those commits.
    backup: Path


def make_image(path: Path, size_mib: int, mkfs: list[str]) -> Path:
    with path.open("wb") as file:
        file.truncate(size_mib << 20)
    run(*mkfs, path).must()
    return path


def clone(image: Path, path: Path) -> Path:
    with image.open("rb") as source, path.open("wb") as target:
        ioctl(target, FICLONE, source.fileno())
    return path


@contextlib.contextmanager
def mounted(image: Path, path: Path, name: str = "") -> Iterator[Path]:
    if "no journal" in name:
        run("e2fsck", "-fy", image)
    path.mkdir(exist_ok=True)
    run("mount", "-o", ",".join(["loop", *name.split(", ")[1:]]), image, path).must()
    try:
        yield path
    finally:
        run("umount", path)


def markers(folder: Path) -> list[int]:
    return [int(path.name.rpartition("-")[2]) for path in folder.glob("witness.at-*")]


def cut_power(till: Device, image: Path, count: int) -> list[Cut]:
    """Half of the cuts come just after an answer, and half at some moment of the next commit."""
    cuts, commits = [], 0
    for number in range(count):
        backup = Path(shutil.copytree(till.folder, f"backup-{number}"))
        began = time.monotonic()
        till.ask("commit", edits=EDITS)
        taken_s, commits, [marker] = time.monotonic() - began, commits + 1, markers(till.folder)
        under_way = till.send("commit", edits=EDITS) if number % 2 else None
        time.sleep(random.uniform(0, taken_s) if under_way else 0)
        cuts.append(Cut(clone(image, image.with_name(f"cut-{number}")), commits, marker, backup))
        if under_way:
            assert "error" not in till.answer(under_way)
            commits += 1
    return cuts


def restore_in_place(backup: Path, folder: Path) -> None:
    """As `rsync --inplace --delete` does, which leaves the fewest traces."""
    for path in folder.iterdir():
        if not (backup / path.name).exists():
            path.unlink()
    shutil.copytree(backup, folder, dirs_exist_ok=True)


def judge(till: Device, cut: Cut, name: str) -> Iterator[str]:
    second = clone(cut.image, cut.image.with_name("second"))
    with mounted(cut.image, till.folder.parent, name):
        # The marker's last number needs no sync, so a real cut often takes it back.
        found = max(markers(till.folder), default=0)
        yield from ["lost an unsynced name"] * (found == cut.marker - 1) + ["lost a synced name"] * (found < cut.marker - 1)
        commits = till.open().status("unreceived_groups")
        till.kill()
        yield from ["lost a commit"] * (commits < cut.commits) + ["passed for a restore"] * till.events[0]["restored"]
    with mounted(second, till.folder.parent, name):
        restore_in_place(cut.backup, till.folder)
        yield from ["missed a restore"] * (not till.open().events[0]["restored"])
        till.kill()
    for image in (cut.image, second):
        image.unlink()
    shutil.rmtree(cut.backup)


def check(cluster: Cluster, name: str, images: Path, count: int) -> bool:
    image = make_image(images / "disk", 320, FILE_SYSTEMS[name])
    with mounted(image, Path("disk"), name) as disk:
        till = cluster.device("member", f"till-{list(FILE_SYSTEMS).index(name)}", disk=disk)
        # So that every commit stays in the outbox, where it is counted.
        cluster.kill()
        cuts = cut_power(till, image, count)
        till.kill()
    found = Counter(outcome for cut in cuts for outcome in judge(till, cut, name))
    cluster.restart()
    print(f"{name}: {count} cuts. " + ", ".join(f"{found[it]} {it}" for it in ("lost an unsynced name", *FAULTS)), flush=True)
    return found["lost an unsynced name"] > 0 and not any(found[fault] for fault in FAULTS)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/power-cuts", description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder to work in")
    parser.add_argument("--cuts", type=int, default=100, help="for each file system")
    parser.add_argument("--only", choices=FILE_SYSTEMS, action="append")
    given = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    given.folder.mkdir(parents=True)
    os.chdir(given.folder)
    # The images lie on XFS, which clones a file in one instant.
    with mounted(make_image(Path("images.xfs"), 16384, FILE_SYSTEMS["xfs"]), Path("images")) as images, CLEANUP:
        cluster = Cluster()
        outcomes = [check(cluster, name, images, given.cuts) for name in given.only or FILE_SYSTEMS]
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
