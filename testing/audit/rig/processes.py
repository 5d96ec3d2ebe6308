"""Seamline's real processes, driven through their public interfaces only."""

import json
import signal
import subprocess
import threading
import time
import urllib.request
from pathlib import Path

from .threads import wait_until

SCOPES = ("tour", "east", "west")


def make_token(binary, cluster, home, name, role="member"):
    command = [binary, "token", "--cluster", cluster, "--home", home, "--name", name, "--role", role]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


class Server:
    """One server on this machine."""

    def __init__(self, binary, cluster, number, data, admin, log):
        self.number, self.data, self.admin, self.log = number, Path(data), admin, log
        self.command = [binary, "server", "--config", f"{cluster}/cluster.toml", "--supervised", "--data", data]
        self.command += ["--identity", f"{cluster}/server-{number}.pem", "--admin", self.admin]
        self.process, self.token = None, Path(cluster, "monitor.token").read_text().strip()

    def start(self, *flags):
        self.started_at = time.monotonic()
        with open(self.log, "a") as log:
            self.process = subprocess.Popen([*self.command, *flags], stdin=subprocess.PIPE, stdout=log, stderr=log)

    def stop(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait()
        self.process.stdin.close()

    def status(self):
        """`GET /status`, or an empty one if the server does not answer."""
        request = urllib.request.Request(f"http://{self.admin}/status", headers={"Authorization": f"Bearer {self.token}"})
        try:
            with urllib.request.urlopen(request, timeout=5) as answer:
                return json.load(answer)
        except OSError:
            return {}


class JsonLines:
    """One run of a program that speaks JSON lines. `note(direction, line)` hears each line before anyone acts on it."""

    def __init__(self, command, log, note):
        with open(log, "a") as errors:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors)
        self.note, self.last_id, self.answers, self.is_dead = note, 0, {}, False
        self.changed, self.sending = threading.Condition(), threading.Lock()
        self.reader = threading.Thread(target=self._read, daemon=True)
        self.reader.start()

    def _read(self):
        for text in self.process.stdout:
            if not text.endswith(b"\n"):
                break  # It was killed in the middle of a line.
            line = json.loads(text)
            self.note("got", line)
            if "event" not in line:
                with self.changed:
                    self.answers[line["id"]] = line
                    self.changed.notify_all()
        with self.changed:
            self.is_dead = True
            self.changed.notify_all()

    def send(self, op, **fields):
        with self.sending:
            self.last_id += 1
            request = {"id": self.last_id, "op": op, **fields}
            self.note("sent", request)
            try:
                self.process.stdin.write(json.dumps(request).encode() + b"\n")
                self.process.stdin.flush()
            except OSError:
                pass  # It is dead, which `answer` will say.
            return self.last_id

    def answer(self, request_id):
        """The `ok` of a request, or None after an error or the death of the process."""
        with self.changed:
            self.changed.wait_for(lambda: request_id in self.answers or self.is_dead)
            return self.answers.pop(request_id, {}).get("ok")

    def call(self, op, **fields):
        return self.answer(self.send(op, **fields))

    def insist(self, op: str, **fields: object) -> None:
        """For a set-up: repeats a request for as long as it is `unavailable`. Any other error is a failure."""
        def is_done() -> bool:
            request_id = self.send(op, **fields)
            with self.changed:
                self.changed.wait_for(lambda: request_id in self.answers or self.is_dead)
                line = self.answers.pop(request_id, {})
            assert "ok" in line or line.get("error", {}).get("code") == "unavailable", f"{op}: {line or 'the process ended'}"
            return "ok" in line

        wait_until(is_done, f"a server answers {op}")

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.reader.join()


class Device(JsonLines):
    """One run of `seamline device --json`."""

    def __init__(self, binary, files, token, log, note=lambda direction, line: None):
        command = [binary, "device", "--json", "--data", files.data, "--witness", files.witness]
        super().__init__(command + ["--token", token] * bool(token), log, note)
