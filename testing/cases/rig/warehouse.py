"""What may stand around a warehouse's database: a pooler, and a machine of its own."""

import contextlib
import select
import shutil
import socket
import subprocess
import threading
from pathlib import Path

from cases.rig import Refused, run, spawn, until
from cases.rig.postgres import Postgres
from cases.rig.processes import CLEANUP
from cases.rig.wifi import Machine


def total(postgres: Postgres) -> int | None:
    """The tables' takings. None while there are no tables."""
    try:
        return int(postgres.rows("SELECT coalesce(sum(total), 0) FROM seamline.takings")[0][0])
    except Refused:
        return None


def execute(postgres: Postgres, *statements: str) -> None:
    run(postgres.programs / "psql", "-X", "-v", "ON_ERROR_STOP=1", "-d", postgres.url, *(f"--command={it}" for it in statements)).must()


class Pooler:
    """A pooler in front of a database. In the mode `transaction` a client has a connection only for one transaction.

    It is PgBouncer where that is installed, and otherwise a stand-in that also lends the connection that came back last.
    """

    def __init__(self, postgres: Postgres, mode: str) -> None:
        self.host, self.mode = postgres.host, mode
        self.url = f"postgresql://case@{self.host}:6432/postgres"
        self.idle: list[socket.socket] = []
        if shutil.which("pgbouncer"):
            Path("users").write_text('"case" ""\n')
            settings = f"listen_addr={self.host}\nunix_socket_dir=\nauth_type=trust\nauth_file=users\npool_mode={mode}\n"
            Path("pooler.ini").write_text(f"[databases]\npostgres=host={self.host}\n[pgbouncer]\n{settings}")
            with open("pooler.log", "w") as log:
                spawn(*postgres.under, "pgbouncer", Path("pooler.ini").resolve(), stdout=subprocess.DEVNULL, stderr=log)
        else:
            listener = CLEANUP.enter_context(socket.create_server((self.host, 6432)))
            CLEANUP.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=self.listen, args=[listener], daemon=True).start()
        until(lambda: run(postgres.programs / "pg_isready", "-d", self.url).worked)

    def listen(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.serve, args=[listener.accept()[0]], daemon=True).start()

    def borrow(self) -> socket.socket:
        with contextlib.suppress(IndexError):
            return self.idle.pop()
        server = CLEANUP.enter_context(socket.create_connection((self.host, 5432)))
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        server.sendall(packet(b"", b"\0\3\0\0user\0case\0database\0postgres\0\0"))
        while not receive(server).startswith(b"Z"):
            pass
        return server

    def serve(self, client: socket.socket) -> None:
        server, unanswered, is_synced = None, 0, True
        with client, contextlib.suppress(OSError):
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while len(receive(client, 0)) == 8:  # It asks for encryption.
                client.sendall(b"N")
            client.sendall(packet(b"R", bytes(4)) + packet(b"K", bytes(8)) + packet(b"Z", b"I"))
            while True:
                if client in select.select([client, *filter(None, [server])], [], [])[0]:
                    if (message := receive(client)).startswith(b"X"):
                        break
                    server = server or self.borrow()
                    is_synced = message[:1] in b"SQ"
                    unanswered += is_synced
                    server.sendall(message)
                elif server:
                    message = receive(server)
                    unanswered -= message.startswith(b"Z")
                    if message == packet(b"Z", b"I") and is_synced and not unanswered and self.mode == "transaction":
                        self.idle.append(server)
                        server = None
                    client.sendall(message)
        if server:
            server.close()


def packet(kind: bytes, body: bytes) -> bytes:
    return kind + (len(body) + 4).to_bytes(4, "big") + body


def receive(end: socket.socket, kind_bytes: int = 1) -> bytes:
    """One whole message of PostgreSQL's protocol."""
    head = end.recv(kind_bytes + 4, socket.MSG_WAITALL)
    if len(head) < kind_bytes + 4:
        raise ConnectionError
    length = int.from_bytes(head[kind_bytes:], "big") - 4
    return head + (end.recv(length, socket.MSG_WAITALL) if length else b"")


class Remote:
    """Moves a database to a machine of its own, at the end of a cable. It needs namespaces."""

    def __init__(self, postgres: Postgres) -> None:
        self.postgres, self.user = postgres, postgres.under
        number = postgres.host.split(".", 2)[2]
        self.here, self.there, self.cable = f"10.1.{number}", f"10.2.{number}", f"db{number}"
        with open("postgres/pg_hba.conf", "a") as access:
            access.write("host all all 10.0.0.0/8 trust\n")
        postgres.crash()
        postgres.host, postgres.url = self.there, f"postgresql://case@{self.there}:5432/postgres"
        self.boot()

    def boot(self) -> None:
        self.machine = Machine()
        run("ip", "link", "add", self.cable, "type", "veth", "peer", "name", "eth", "netns", self.machine.pid).must()
        run("ip", "address", "add", self.here, "peer", self.there, "dev", self.cable).must()
        run("ip", "link", "set", self.cable, "up").must()
        self.machine.ip(f"address add {self.there} peer {self.here} dev eth")
        self.machine.ip("link set eth up")
        self.postgres.under = [*self.machine.under, *self.user]
        self.postgres.start()

    def cut_power(self) -> None:
        """The cable goes first, so that nobody hears of the connections' ends."""
        run("ip", "link", "delete", self.cable).must()
        self.postgres.crash()
