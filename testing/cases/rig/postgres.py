"""A PostgreSQL server of a case's own."""

import glob
import json
import os
import signal
import subprocess
from pathlib import Path
from typing import Any

from .processes import CLEANUP, run, spawn
from .verdict import give_up, until


class Postgres:
    def __init__(self, host: str) -> None:
        if not (found := sorted(glob.glob("/usr/lib/postgresql/*/bin/initdb"))):
            give_up("this case needs PostgreSQL")
        self.programs = Path(found[-1]).parent
        self.host = host
        self.url = f"postgresql://case@{host}:5432/postgres"
        # PostgreSQL refuses to run as root.
        self.under = ["unshare", "--map-user=1"] if os.geteuid() == 0 else []
        if not run(*self.under, "true").worked:
            give_up("as root, this case needs user namespaces")
        options = ["--no-sync", "--locale=C", "--encoding=UTF8", "--auth=trust", "--username=case"]
        run(*self.under, self.programs / "initdb", *options, "postgres").must()
        with open("postgres/pg_hba.conf", "a") as access:
            access.write("host all all 127.0.0.0/8 trust\n")
        self.start()

    def start(self, *options: str) -> None:
        with open("postgres.log", "a") as log:
            words = ["-D", "postgres", "-h", self.host, "-k", "", *options]
            self.process = spawn(*self.under, self.programs / "postgres", *words, stdout=subprocess.DEVNULL, stderr=log)
        CLEANUP.callback(self.crash)
        until(lambda: run(self.programs / "pg_isready", "-d", self.url).worked)

    def crash(self) -> None:
        self.process.send_signal(signal.SIGQUIT)
        self.process.wait()

    def rows(self, query: str) -> list[Any]:
        """Each row as a list."""
        said = run(self.programs / "psql", "-XAt", "-d", self.url, "-c", f"SELECT row_to_json(it) FROM ({query}) it").must()
        return [list(json.loads(text).values()) for text in said.split("\n") if text]
