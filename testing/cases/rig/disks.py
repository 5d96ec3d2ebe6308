"""Small, full and damaged disks."""

import base64
import contextlib
import errno
import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .processes import CLEANUP, run, spawn
from .verdict import CONTROL, give_up


def small_disk(size_mib: int, name: str = "disk") -> Path:
    """It needs namespaces."""
    path = Path(name).resolve()
    path.mkdir()
    run("mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "disk", path).must()
    CLEANUP.callback(run, "umount", "--lazy", path)
    return path


def move_to_small_disk(folder: Path) -> None:
    """The folder keeps its path and its files."""
    aside = folder.rename(f"{folder}.aside")
    shutil.copytree(aside, small_disk(2, str(folder)), dirs_exist_ok=True)


@contextlib.contextmanager
def full(disk: Path) -> Iterator[None]:
    """Fills a small disk for a while, except in the control."""
    assert disk.is_mount()
    filler = disk / "filler"
    try:
        filler.write_bytes(bytes(0 if CONTROL else shutil.disk_usage(disk).free))
    except OSError as error:  # A running program may take some of that room first.
        assert error.errno == errno.ENOSPC
    yield
    filler.unlink()


def no_room_for(file: Path) -> list[str]:
    """A command under which each write to the file fails as on a full disk, except in the control."""
    return [] if CONTROL else ["strace", "-f", "-o", "/dev/null", "-e", "inject=write,pwrite64,writev:error=ENOSPC", f"-P{file}"]


def flip(path: Path, offset: int, bit: int = 0) -> None:
    content = bytearray(path.read_bytes())
    content[offset] ^= 1 << bit
    path.write_bytes(content)


def files_with(text: str, folder: Path) -> list[str]:
    found = []
    for path in folder.rglob("*"):
        with contextlib.suppress(FileNotFoundError):  # Its program is running.
            if path.is_file() and text.encode() in path.read_bytes():
                found.append(str(path.relative_to(folder)))
    return found


def noise(length: int) -> str:
    """Text that hardly compresses."""
    return base64.b64encode(os.urandom(length))[:length].decode()


def inject(process: subprocess.Popen[bytes], fault: str, *files: Path) -> subprocess.Popen[bytes]:
    """Has strace tamper with a running program's system calls, until the result is killed. Files narrow that to the calls on them."""
    paths = [f"-P{file}" for file in files]
    tracer = spawn("strace", "-f", "-o", "/dev/null", "-e", f"inject={fault}", *paths, "-p", process.pid, stderr=subprocess.PIPE)
    assert tracer.stderr
    if b"attached" not in (said := tracer.stderr.readline()):
        give_up(said.decode())
    return tracer


def fail_last_sync(process: subprocess.Popen[bytes], folder: Path) -> None:
    """From now on, a device's witness is saved, and then the sync of its journal fails."""
    inject(process, "fdatasync:error=EIO:when=1", *folder.glob("device.journal-*"))


def hang_disk(process: subprocess.Popen[bytes], calls: str = "fdatasync") -> subprocess.Popen[bytes]:
    """These system calls hang until the result is killed, except in the control."""
    return inject(process, f"{calls}:delay_enter={1 if CONTROL else '300s'}")
