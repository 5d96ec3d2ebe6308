"""A site's Wi-Fi, made of network namespaces that reach nothing else. So devices can use mDNS on it."""

import os

from .processes import run, spawn
from .verdict import until


class Machine:
    """A network namespace. `under` runs a program in it."""

    def __init__(self) -> None:
        self.pid = spawn("unshare", "--net", "sleep", "infinity").pid
        until(lambda: os.readlink(f"/proc/{self.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
        self.under = ["nsenter", "--net", f"--target={self.pid}"]
        self.ip("link set lo up")

    def ip(self, words: str) -> None:
        run(*self.under, "ip", *words.split()).must()


class Wifi(Machine):
    """Two access points, `east` and `west`, which are not yet joined."""

    def __init__(self) -> None:
        super().__init__()
        for access_point in ("east", "west"):
            self.ip(f"link add {access_point} up type bridge mcast_snooping 0")

    def handheld(self, port: str, address: str, access_point: str = "east") -> Machine:
        """A machine whose interface `wlan` leads to a new port of an access point."""
        handheld = Machine()
        self.ip(f"link add {port} type veth peer name wlan netns {handheld.pid}")
        self.ip(f"link set {port} master {access_point} up")
        handheld.ip("link set wlan up")
        handheld.ip(f"address add {address} dev wlan" + (" nodad" if ":" in address else ""))
        return handheld

    def join(self) -> None:
        self.ip("link add to-east type veth peer name to-west")
        for access_point in ("east", "west"):
            self.ip(f"link set to-{access_point} master {access_point} up")
