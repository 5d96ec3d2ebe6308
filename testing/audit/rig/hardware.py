"""What can fail under a process: its disk and its processor."""

import contextlib
import fcntl
import os
import random
import shutil
import signal
import struct
import subprocess
import time
from pathlib import Path

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


class Disk:
    """A folder. One that can fill is a tmpfs, so the audit needs a mount namespace of its own."""

    SIZE = 4 << 30

    def __init__(self, path, can_fill=False):
        self.path, self.can_fill = path, can_fill
        path.mkdir(parents=True, exist_ok=True)
        if can_fill:
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.SIZE}", "disk", path], check=True)

    def _resize(self, size):
        return subprocess.run(["mount", "-o", f"remount,size={size}", self.path], capture_output=True).returncode == 0

    @contextlib.contextmanager
    def full(self):
        """A little room may be left, so that it runs out in the middle of a write."""
        while not self._resize(shutil.disk_usage(self.path).used + random.choice([4096, 4096, 20_000, 300_000])):
            pass
        yield
        assert self._resize(self.SIZE)

    def cut_power(self):
        """A plain folder keeps what was not synced, so to its programs a cut is only a kill."""


class Ext4Disk:
    """A file system of its own, which a power cut can take unsynced writes from. Mounting it needs root."""

    def __init__(self, path):
        self.path, self.image = path, Path(f"{path}.image")
        subprocess.run(["mkfs.ext4", "-q", self.image, "3G"], check=True, capture_output=True)
        path.mkdir()
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)

    def cut_power(self):
        """The canary is written and never synced, to show that the cut does drop writes."""
        canary = self.path / f"canary-{time.time_ns()}"
        canary.write_text("unsynced")
        folder = os.open(self.path, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH)
        os.close(folder)
        deadline = time.time() + 60
        while subprocess.run(["umount", self.path], capture_output=True).returncode:
            assert time.time() < deadline, f"{self.path} is still in use"
            time.sleep(0.1)
        self.mount()
        assert not canary.exists() or canary.read_text() != "unsynced", "the cut kept an unsynced write"


class DeviceFiles:
    """A device's data and its witness, and a copy of the data on another disk."""

    def __init__(self, folder, copy):
        self.data, self.witness, self.copy = folder / "data", folder / "witness", copy
        folder.mkdir(parents=True, exist_ok=True)

    def take_copy(self):
        replace_contents(self.copy, self.data)

    def put_copy_back(self):
        """The witness is left alone: rolling both back is outside the promises."""
        replace_contents(self.data, self.copy, copy_durably)

    def wipe(self):
        replace_contents(self.data.parent)


def copy_durably(source, target):
    """A restored disk must not be torn by a later power loss."""
    with open(shutil.copy(source, target), "rb") as file:
        os.fsync(file.fileno())


def replace_contents(folder, source=None, copy=shutil.copy2):
    """Empties a folder, which may be a mount point, and copies another into it."""
    folder.mkdir(exist_ok=True)
    for child in folder.iterdir():
        shutil.rmtree(child) if child.is_dir() else child.unlink()
    if source:
        shutil.copytree(source, folder, copy_function=copy, dirs_exist_ok=True)


def is_still(process):
    try:
        return all(task.read_text().rpartition(") ")[2][0] in "TZ" for task in Path(f"/proc/{process.pid}/task").glob("*/stat"))
    except OSError:
        return False


@contextlib.contextmanager
def frozen(process):
    """Waits for every thread to stop, so that a copy of its files is of one instant."""
    process.send_signal(signal.SIGSTOP)
    while process.poll() is None and not is_still(process):
        time.sleep(0.002)
    yield
    process.send_signal(signal.SIGCONT)
