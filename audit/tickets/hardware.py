"""What can fail under a process: its network, its disk and its processor."""

import contextlib
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path


def spawn(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


class Network:
    """A SOCKS proxy to ports on loopback. Each caller gives its own name as the user."""

    def __init__(self, port):
        self.port, self.cuts, self.links = port, [], {}
        spawn(self._accept, socket.create_server(("127.0.0.1", port), backlog=512))

    def url(self, name):
        return f"socks5://{name}:x@127.0.0.1:{self.port}"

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
            with socket.create_connection(("127.0.0.1", link[1])) as far:
                near.sendall(b"\5\0\0\1" + bytes(6))
                self.links[near, far] = link
                back = spawn(self._relay, far, near, (near, far), link)
                self._relay(near, far, (near, far), link)
                back.join()

    def _relay(self, source, sink, ends, link):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(1 << 18):
                while self._is_cut(link) and ends in self.links:
                    time.sleep(0.05)
                sink.sendall(chunk)
        self._close(ends)

    def _close(self, ends):
        self.links.pop(ends, None)
        for end in ends:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


class Disk:
    """A folder. One that can fill is a tmpfs, so the audit needs a mount namespace of its own."""

    SIZE = 4 << 30

    def __init__(self, path, can_fill):
        self.path, self.can_fill = path, can_fill
        path.mkdir(parents=True)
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


def replace_contents(folder, source=None):
    """Empties a folder, which may be a mount point, and copies another into it."""
    folder.mkdir(exist_ok=True)
    for child in folder.iterdir():
        shutil.rmtree(child) if child.is_dir() else child.unlink()
    if source:
        shutil.copytree(source, folder, dirs_exist_ok=True)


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
