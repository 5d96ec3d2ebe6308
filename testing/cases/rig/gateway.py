"""`seamline gateway`, and HTTP."""

import contextlib
import http.client
import json
import subprocess
import uuid
from pathlib import Path

from .processes import CLEANUP, OLD, Json, Refused, spawn
from .verdict import until


def send(address: str, bearer: str, path: str, body: Json | None = None, key: str = "", limit_s: float = 120) -> http.client.HTTPConnection:
    """Sends a request, and leaves its answer unread."""
    connection = http.client.HTTPConnection(address, timeout=limit_s)
    CLEANUP.callback(connection.close)
    headers = {"Authorization": f"Bearer {bearer}", "Content-Type": "application/json", "Idempotency-Key": key or uuid.uuid4().hex}
    connection.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
    return connection


def receive(connection: http.client.HTTPConnection) -> tuple[int, Json]:
    with contextlib.closing(connection):
        answer = connection.getresponse()
        text = answer.read()
        return answer.status, json.loads(text) if text.startswith(b"{") else {}


class Gateway:
    def __init__(self, address: str, token: str, binary: str, name: str = "web") -> None:
        self.binary = binary
        self.address = address
        self.folder = Path(name).resolve()
        self.start("--token", token)

    def start(self, *options: str) -> None:
        with open(f"{self.folder}.log", "w") as log:
            # It has as many threads on any machine.
            command = ["env", "TOKIO_WORKER_THREADS=4", self.binary, "gateway", "--data", self.folder, "--listen", self.address, *options]
            self.process = spawn(*command, stdout=subprocess.DEVNULL, stderr=log)
        until(lambda: self.process.poll() is not None or self.is_ready(), 0.02)
        if self.process.poll() is not None:
            raise Refused(Path(f"{self.folder}.log").read_text())
        self.bearer = (self.folder / "bearer-tokens").read_text().split()[-1]

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait(120)

    def is_ready(self) -> bool:
        try:
            return receive(send(self.address, "", "/openapi.json" if self.binary == OLD else "/readyz"))[0] == 200
        except OSError:
            return False

    def send(self, path: str, body: Json | None = None, key: str = "", limit_s: float = 120) -> http.client.HTTPConnection:
        return send(self.address, self.bearer, path, body, key, limit_s)

    def call(self, path: str, body: Json | None = None, key: str = "", limit_s: float = 120) -> tuple[int, Json]:
        return receive(self.send(path, body, key, limit_s))

    def sell(self, id: object, *lines: Json, **more: object) -> Json:
        status, answer = self.call("/v1/sales", {"sale": f"north/fri/web/{id}", "lines": lines, **more})
        assert status in (200, 202), answer
        return answer

    def changes(self, query: str = "", quiet_s: float = 0, limit_s: float = 120) -> list[Json]:
        """A stream's first event, and those that follow until it has been quiet for `quiet_s`."""
        events: list[Json] = []
        with contextlib.closing(self.send(f"/v1/changes?{query}", limit_s=limit_s)) as connection, contextlib.suppress(TimeoutError):
            end = connection.sock
            with connection.getresponse() as answer:
                for text in answer:
                    if text.startswith(b"data:"):
                        events.append(json.loads(text[5:]))
                        if not quiet_s:
                            break
                        end.settimeout(quiet_s)
        return events

    def sales(self) -> list[Json]:
        return list(until(self.changes)[0]["sales"])
