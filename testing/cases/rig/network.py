"""The audit's proxy, with faults that a case chooses in place of random ones."""

import contextlib
import queue
import errno
import random
import socket
import threading
import time
from collections.abc import Callable, Collection

from audit.rig import network
from audit.rig.threads import spawn

# Ports are fixed, and below those that the kernel hands out. Whoever has bound the proxy's has the whole address.
PROXY_PORT = 16000

Node = int | str  # A server's number, or the name of a device or a command.
Link = tuple[str, int]


def nodes_of(link: Link) -> tuple[Node, Node]:
    caller, port = link
    return int(caller) if caller.isdigit() else caller, port - PROXY_PORT


class Network(network.Network):
    def __init__(self) -> None:
        self.allows: Callable[[Node, Node], bool] = lambda caller, server: True
        self.is_thin: Callable[[Node, Node], bool] = lambda sender, receiver: False
        self.delay_s: dict[Node, float] = {}  # By caller, each way.
        self.thin_link = threading.Lock()
        self.thin_bytes_per_s = 0
        self.thin_bytes = 0
        # Every earlier case's proxy still listens, so one run in fifty draws an address twice.
        while True:
            host = "127." + ".".join(str(random.SystemRandom().randint(1, 254)) for _ in range(3))
            try:
                super().__init__(host, PROXY_PORT)  # type: ignore[no-untyped-call]
                return
            except OSError as error:
                if error.errno != errno.EADDRINUSE:
                    raise

    def proxy(self, caller: Node) -> list[str]:
        return ["--proxy", self.url(caller)]

    def allow(self, allows: Callable[[Node, Node], bool]) -> None:
        """Ends and refuses every link but those for which `allows(caller, server)`."""
        self.allows = allows
        self.reset(lambda *link: self._is_cut(link))

    def split(self, *sides: Collection[Node]) -> None:
        """Whoever is on a side reaches only that side."""
        self.allow(lambda caller, server: all(server in side for side in sides if caller in side))

    def throttle(self, is_thin: Callable[[Node, Node], bool], bytes_per_s: int) -> None:
        """All the traffic for which `is_thin(sender, receiver)` shares one link, a packet at a time."""
        self.thin_bytes_per_s = bytes_per_s
        self.is_thin = is_thin

    def _is_cut(self, link: Link) -> bool:
        return not self.allows(*nodes_of(link))

    def _relay(self, source: socket.socket, sink: socket.socket, ends: tuple[socket.socket, socket.socket], link: Link) -> None:
        caller, server = nodes_of(link)
        direction = (caller, server) if source is ends[0] else (server, caller)
        in_flight: queue.Queue[tuple[float, bytes] | None] = queue.Queue(1024)

        def deliver() -> None:
            while packet := in_flight.get():
                time.sleep(max(0, packet[0] - time.monotonic()))
                with contextlib.suppress(OSError):
                    sink.sendall(packet[1])

        carrier = spawn(deliver)
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while source.recv(1, socket.MSG_PEEK) and not self._is_cut(link):
                chunk = self._squeeze(source.recv(1400)) if self.is_thin(*direction) else source.recv(1 << 16)
                in_flight.put((time.monotonic() + self.delay_s.get(caller, 0), chunk))
        in_flight.put(None)
        carrier.join()
        self._close(ends)

    def _squeeze(self, packet: bytes) -> bytes:
        with self.thin_link:
            self.thin_bytes += len(packet)
            time.sleep(len(packet) / self.thin_bytes_per_s)
        time.sleep(0.0005)  # Another connection's turn.
        return packet
