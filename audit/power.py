"""Power cuts on one machine, under the load of `tills.py` and `drive.py`. Run it as root, in `unshare -m`.

Each server has an ext4 file system of its own, and the devices share one. A cut kills the programs and shuts their
file system down without flushing it, which drops what they had not synced. The records are kept outside.
"""

import argparse
import fcntl
import os
import random
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

from processes import SCOPES, Server, found_cluster
from tills import HOME

HERE = Path(__file__).parent
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


class Disk:
    def __init__(self, path):
        self.path, self.image = path, Path(f"{path}.image")
        subprocess.run(["mkfs.ext4", "-q", self.image, "3G"], check=True, capture_output=True)
        path.mkdir()
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image, self.path], check=True)

    def cut(self):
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


def treat_servers(turn, servers, disks):
    """In every eight turns one server is cut twice, and then all are, and stay down for two turns."""
    victims = {0: [turn % 3], 3: [0, 1, 2], 7: [turn % 3]}.get(turn % 8, [])
    for number in victims:
        servers[number].stop()
    for number in victims:
        disks[number].cut()
    for number in {3: [], 5: [0, 1, 2]}.get(turn % 8, victims):
        servers[number].start()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--binary", default="target/release/seamline")
    parser.add_argument("--port", type=int, default=15830, help="the first of 20")
    parser.add_argument("--cuts", type=int, default=72, help="of the devices; a multiple of 8")
    parser.add_argument("--seed", default="1")
    given = parser.parse_args()
    folder, cluster, draw = given.folder, given.folder / "cluster", random.Random(given.seed)
    found_cluster(given.binary, cluster, [f"127.0.0.1:{given.port + n}" for n in range(3)], {scope: [1, 2, 3] for scope in (*SCOPES, HOME)})
    *disks, devices = (Disk(folder / name) for name in ("s1", "s2", "s3", "devices"))
    servers = [Server(given.binary, cluster, n + 1, disk.path / "server", given.port + 10 + n) for n, disk in enumerate(disks)]
    options = {"tills": ["--gates"], "drive": ["--devices", "6", "--rate", "8", "--fault-gap-s", "0", "--seconds", "999"]}
    drivers = [[sys.executable, HERE / f"{name}.py", "--binary", given.binary, "--cluster", cluster, *more,
                "--data", devices.path / name, "--record", folder / name] for name, more in options.items()]
    for server in servers:
        server.start("--found")
    for driver in drivers:
        subprocess.run([*driver, "stock"], check=True)
    for turn in range(given.cuts):
        loads = [subprocess.Popen([*driver, "load"], start_new_session=True) for driver in drivers]
        time.sleep(draw.uniform(0.3, 3))
        treat_servers(turn, servers, disks)
        time.sleep(draw.uniform(0, 2.5))
        for load in loads:
            os.killpg(load.pid, signal.SIGKILL)
            load.wait()
        devices.cut()
    for phase in ("settle", "final"):
        for driver in drivers:
            subprocess.run([*driver, phase], check=True)
    for server in servers:
        server.stop()
    for disk in (*disks, devices):
        disk.image.unlink()
    checks = {"check_tills.py": "tills", "check.py": "drive"}
    sys.exit(any([subprocess.run([sys.executable, HERE / check, folder / record]).returncode for check, record in checks.items()]))


if __name__ == "__main__":
    main()
