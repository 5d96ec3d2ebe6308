"""The one proxy, through which servers and clients reach the servers, and the faults of its links."""

import contextlib
import random
import socket
import time

from .threads import spawn


class Network:
    """A SOCKS proxy to the ports of one loopback address. Each caller gives its own name as the user.

    While `on_spent` is set, each device's link ends after a random number of bytes, and `on_spent(caller)` hears of it.
    Each of `hindrances` is called with `(caller, port, is_reply)` before bytes pass. It may take its time, or return false to end the link in mid-message.
    """

    def __init__(self, host, port):
        self.host, self.port, self.cuts, self.links, self.on_spent = host, port, [], {}, None
        self.hindrances = []
        spawn(self._accept, socket.create_server((host, port), backlog=512))

    def url(self, name):
        return f"socks5://{name}:x@{self.host}:{self.port}"

    @contextlib.contextmanager
    def cut(self, covers):
        """Cuts the links for which `covers(caller, port)`. Either they are reset, or their bytes are held until the end."""
        self.cuts.append(covers)
        if random.random() < 0.5:
            self.reset(covers)
        yield
        self.cuts.remove(covers)

    def reset(self, covers):
        for ends, link in list(self.links.items()):
            if covers(*link):
                self._close(ends)

    def _is_cut(self, link):
        return any(covers(*link) for covers in list(self.cuts))

    def _accept(self, listener):
        while True:
            spawn(self._serve, listener.accept()[0])

    def _serve(self, near):
        def take(count):
            return near.recv(count, socket.MSG_WAITALL)

        with near, contextlib.suppress(OSError, IndexError):
            take(take(2)[1])
            near.sendall(b"\5\2")
            caller = take(take(2)[1]).decode()
            take(take(1)[0])
            near.sendall(b"\1\0")
            take(4 if take(4)[3] == 1 else take(1)[0])
            link = (caller, int.from_bytes(take(2), "big"))
            if self._is_cut(link):
                return
            with socket.create_connection((self.host, link[1])) as far:
                near.sendall(b"\5\0\0\1" + bytes(6))
                self.links[near, far] = link
                back = spawn(self._relay, far, near, (near, far), link)
                self._relay(near, far, (near, far), link)
                back.join()

    def _relay(self, source, sink, ends, link):
        is_to_device, ration = source is ends[1] and not link[0].startswith("server"), int(2 ** random.uniform(13, 19))
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(1 << 18):
                if is_to_device and (on_spent := self.on_spent):
                    if ration <= 0:
                        on_spent(link[0])
                        break
                    chunk, ration = chunk[:ration], ration - len(chunk)
                while self._is_cut(link) and ends in self.links:
                    time.sleep(0.05)
                if not all(lets_pass(*link, source is ends[1]) for lets_pass in list(self.hindrances)):
                    sink.sendall(chunk[:len(chunk) // 2])
                    break
                sink.sendall(chunk)
        self._close(ends)

    def _close(self, ends):
        self.links.pop(ends, None)
        for end in ends:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
