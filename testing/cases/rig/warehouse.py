"""What may stand around a warehouse's database: a pooler, a standby, and a machine of its own."""

import copy
import shutil
import signal
import subprocess
from pathlib import Path

from cases.rig import Refused, run, spawn, until
from cases.rig.postgres import Postgres
from cases.rig.processes import CLEANUP
from cases.rig.verdict import give_up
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
    """PgBouncer in front of a database. In the mode `transaction` a client has a connection only for one transaction."""

    def __init__(self, postgres: Postgres, mode: str) -> None:
        if not (program := shutil.which("pgbouncer") or shutil.which("/usr/sbin/pgbouncer")):
            give_up("this case needs PgBouncer")
        self.url = f"postgresql://case@{postgres.host}:6432/postgres"
        Path("users").write_text('"case" ""\n')
        settings = f"listen_addr={postgres.host}\nunix_socket_dir=\nauth_type=trust\nauth_file=users\npool_mode={mode}\n"
        Path("pooler.ini").write_text(f"[databases]\npostgres=host={postgres.host}\n[pgbouncer]\n{settings}")
        with open("pooler.log", "w") as log:
            spawn(*postgres.under, program, Path("pooler.ini").resolve(), stdout=subprocess.DEVNULL, stderr=log)
        until(lambda: run(postgres.programs / "pg_isready", "-d", self.url).worked)


class Standby:
    """A streaming replica on another port."""

    def __init__(self, postgres: Postgres) -> None:
        self.postgres = postgres
        copying = ["-h", postgres.host, "-U", "case", "-D", "replica", "-c", "fast", "--write-recovery-conf"]
        run(*postgres.under, postgres.programs / "pg_basebackup", *copying).must()
        words = ["-D", "replica", "-h", postgres.host, "-k", "", "-p", "5433"]
        with open("replica.log", "w") as log:
            self.process = spawn(*postgres.under, postgres.programs / "postgres", *words, stdout=subprocess.DEVNULL, stderr=log)
        CLEANUP.callback(self.stop)
        self.database = copy.copy(postgres)
        self.database.url = postgres.url.replace(":5432", ":5433")
        until(lambda: run(postgres.programs / "pg_isready", "-d", self.database.url).worked)

    def fall_behind(self) -> None:
        execute(self.database, "ALTER SYSTEM SET primary_conninfo = ''", "SELECT pg_reload_conf()")
        until(lambda: not self.database.rows("SELECT pid FROM pg_stat_wal_receiver"))

    def promote(self) -> None:
        assert self.database.rows("SELECT pg_promote()") == [[True]]

    def stop(self) -> None:
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()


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
