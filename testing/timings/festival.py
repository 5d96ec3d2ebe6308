"""A cluster with a day of trade behind it, and the ways in which users call it."""

import json
import os
import re
import subprocess
import time
import urllib.request
from pathlib import Path

LOAD_PER_S = 10_000
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def peak_mb(process):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1]) >> 10


def http(url, secret, body=None):
    headers = {"Authorization": f"Bearer {secret}", "Content-Type": "application/json", "Idempotency-Key": os.urandom(8).hex()}
    with OPENER.open(urllib.request.Request(url, body and json.dumps(body).encode(), headers)) as answer:
        return json.load(answer)


class Festival:
    def __init__(self, folder, binary, stack):
        self.folder, self.binary, self.stack, self.home = folder, binary, stack, folder / "cluster"
        self.is_new = not self.home.exists()
        self.up = self.start(binary, "up", "--dir", self.home, "--sites", "north", "--supervised")
        welcome = ""
        while "password is" not in welcome:
            welcome += self.up.stdout.readline() or exit("the cluster did not start")
        self.console = re.search(r"http://[\d.:]+", welcome)[0]
        self.password = (self.home / "console.password").read_text().strip()

    def start(self, *words):
        log = self.stack.enter_context((self.folder / "log").open("a"))
        process = self.stack.enter_context(subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True))
        self.stack.callback(process.terminate)
        return process

    def command(self, *words):
        """Runs the command line, and returns its peak memory."""
        process = subprocess.Popen([self.binary, *words, "--cluster", self.home], stdout=subprocess.DEVNULL, cwd=self.folder)
        peak = 0
        while process.poll() is None:
            try:
                peak = peak_mb(process)
            except TypeError:
                pass  # It has just ended.
            time.sleep(0.002)
        assert process.returncode == 0, words
        return peak

    def trade(self, items, rate, seconds):
        lab = self.binary.with_name("seamline-lab")
        options = {"cluster": self.home, "seamline": self.binary, "scratch": self.folder, "items": items, "rate": rate, "step-s": seconds}
        return self.start(lab, "saturate", *(f"--{name}={value}" for name, value in options.items()))

    def load(self, sales, items, idle_items):
        catalog = self.folder / "catalog.csv"
        catalog.write_text("scope,item,stock\n" + "".join(f"tour,idle-{number},5000\n" for number in range(idle_items)))
        began = time.monotonic()
        peak = self.command("import", catalog, "--goods")
        print(f"| cli: import | {1000 * (time.monotonic() - began):.0f} | | {peak} |", flush=True)
        self.trade(items, LOAD_PER_S, sales // LOAD_PER_S).wait()

    def enrolment(self, name, role):
        name = f"{name}-{os.urandom(3).hex()}"
        token = subprocess.check_output([self.binary, "token", "--home=north", f"--name={name}", f"--role={role}", "--cluster", self.home])
        return self.folder / name, token.decode().strip()

    def device(self, name, role="operator"):
        data, token = self.enrolment(name, role)
        return Device(self.start(self.binary, "device", "--json", "--data", data, "--token", token), data.name)

    def gateway(self):
        """Returns a function that calls one."""
        data, token = self.enrolment("gateway", "operator")
        options = "--listen=127.0.0.1:0", "--days=today", "--write=notice/"
        process = self.start(self.binary, "gateway", "--data", data, "--token", token, *options)
        address = re.search(r"127\.0\.0\.1:\d+", process.stdout.readline())[0]
        secret = (data / "bearer-tokens").read_text().split()[-1]
        return lambda path, body=None: http(f"http://{address}/v1/{path}", secret, body)


class Device:
    def __init__(self, process, name):
        self.process, self.name = process, name
        self("sync")

    def text(self, op, **fields):
        """The answer, unparsed, so that the time is not Python's."""
        print(json.dumps({"id": 1, "op": op, **fields}), file=self.process.stdin, flush=True)
        line = next(line for line in self.process.stdout if line.startswith(('{"id"', '{"error"')))
        assert line.startswith('{"id"'), line
        return line

    def __call__(self, op, **fields):
        return json.loads(self.text(op, **fields))["ok"]
