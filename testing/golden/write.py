"""Has a released binary write `festival.tar.gz`: a cluster with a past, stopped in the middle of its day.

Usage: PYTHONPATH=testing python3 testing/golden/write.py BINARY testing/golden/FORMAT/festival.tar.gz

The archive's `expected.json` has what that binary showed last. testing/system/formats/festival.rs says what each part is for.
"""

import json
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from pathlib import Path
from types import SimpleNamespace

from audit.rig.processes import Device, Server
from audit.rig.threads import wait_until

HOSTS = {"tour": [1, 2, 3], "north": [3, 4, 5], "south": [1, 2, 3]}
ADDRESS, GATEWAY = "127.33.0.1", "127.33.0.1:16100"
BEARER = "a-token-that-is-long-enough-for-the-gateway"
CENTURY_DAYS = 36500
SEATS = [[f"{row}{letter}" for letter in "ABCDEFGH"] for row in (1, 2)]


class Festival:
    """A cluster whose files are laid out as the system tests' harness has them."""

    def __init__(self, binary, folder):
        self.binary, self.folder, self.servers, self.processes = binary, folder, {}, []

    def run(self, *words):
        command = [self.binary, *map(str, words)]
        return subprocess.run(command, cwd=self.folder, check=True, stdout=subprocess.PIPE, text=True).stdout

    def order(self, *words):
        return self.run("cluster", "--cluster", ".", *words)

    def token(self, name, home="north", role="operator"):
        return self.run("token", "--cluster", ".", "--home", home, "--name", name, "--role", role, "--days", CENTURY_DAYS).strip()

    def start(self, numbers, *flags):
        for number in numbers:
            data, admin = self.folder / f"data-{number}", f"{ADDRESS}:{16010 + number}"
            self.servers[number] = Server(self.binary, self.folder, number, data, admin, self.folder.parent / f"{number}.log")
            self.servers[number].start(*flags)
            self.processes.append(self.servers[number].process)
        wait_until(lambda: all(server.status().get("repaired") for server in self.servers.values()), "all are repaired")

    def stop(self, numbers):
        for number in numbers:
            self.servers.pop(number).stop(signal.SIGTERM)

    def open(self, name, token=None):
        files = SimpleNamespace(data=self.folder / name, witness=self.folder / f"{name}.witness")
        device = Device(self.binary, files, token, self.folder.parent / f"{name}.log")
        self.processes.append(device.process)
        return device

    def join(self, name):
        device = self.open(name, self.token(name))
        ask(device, "watch_orders", day="fri", stall="main")
        ask(device, "watch_gate", day="fri")
        return device

    def copy_device(self, name, copy):
        shutil.copytree(self.folder / name, self.folder / copy)
        shutil.copy(self.folder / f"{name}.witness", self.folder / f"{copy}.witness")


def ask(device, op, **fields):
    answer = device.call(op, **fields)
    assert answer is not None, (op, fields)
    return answer


def seat(label):
    return {"item": "arena", "seats": [label], "price": 10}


def caps(count):
    return {"scope": "tour", "item": "cap", "count": count, "price": 5}


def sell(device, name, *lines, outcome="confirmed", **options):
    answer = ask(device, "sell", sale=f"north/fri/main/{name}", lines=lines, **options)
    assert answer["outcome"] == outcome, answer
    return answer


def hold(device, *labels):
    assert ask(device, "hold", item="arena", seats=labels)["outcome"] == "held"


def found(festival):
    config = 'root = "tour"\n'
    config += "".join(f'[[server]]\nid = {number}\naddress = "{ADDRESS}:{16000 + number}"\n' for number in range(1, 6))
    config += "".join(f'[[scope]]\nname = "{scope}"\nhosts = {hosts}\n' for scope, hosts in HOSTS.items())
    (festival.folder / "draft.toml").write_text(config + "[tuning]\ncheckpoint_interval_ms = 300\n")
    festival.run("init", ".", "--config", "draft.toml")
    festival.start(range(1, 6), "--found")
    festival.order("certificate-life", CENTURY_DAYS * 24 * 3600)
    festival.order("set-roles", Path(__file__).resolve().parents[2] / "docs/roles.toml")


def lose_sales_to_a_restore(festival):
    """`till` has since delivered its late groups. `straggler` has yet to hear of the restore."""
    till, straggler = festival.join("till"), festival.join("straggler")
    ask(till, "create_items", items=[{"item": "arena", "seats": SEATS}])
    ask(till, "create_items", scope="tour", items=[{"item": "cap", "count": 1000}])
    sell(till, "kept", seat("1A"), caps(2), customer={"name": "Zoë"})
    hold(straggler, "2H")
    ask(till, "sync")
    festival.run("backup", "first.bin", "--cluster", ".")
    ask(till, "commit", edits=[{"add": "lost", "amount": 1}])
    hold(till, "1B")
    hold(straggler, "2G")
    ask(straggler, "set_offline", offline=True)
    sell(straggler, "straggling", seat("2H"), seat("2G"))
    straggler.kill()
    ask(till, "sync")
    ask(till, "set_offline", offline=True)
    sell(till, "late", seat("1B"))
    till.kill()

    festival.stop(range(1, 6))
    restored = festival.folder.parent / "restored"
    festival.run("restore", "first.bin", "--cluster", ".", "--into", restored)
    (festival.folder / "first.bin").unlink()
    for number in range(1, 6):
        shutil.rmtree(festival.folder / f"data-{number}")
    shutil.copytree(restored, festival.folder, dirs_exist_ok=True)
    festival.start(range(1, 6), "--found")
    till = festival.open("till")
    festival.order("recovery", "--accept-losing-edits")
    wait_until(lambda: till.call("sync") is not None, "the late groups are delivered")
    ask(till, "release", item="arena", seats=SEATS[0][2:] + SEATS[1][:6])
    ask(till, "release", scope="tour", item="cap", count=500)
    return till


def force_north(festival):
    festival.stop([4, 5])
    time.sleep(5)
    festival.order("force-seam", "north", "--accept-selling-twice")
    festival.start([4, 5])


def crowd_a_row(festival):
    """So many concurrent writes that some spill out of the row."""
    for number in range(26):
        writer = festival.open(f"writer{number}", festival.token(f"writer{number}", "south"))
        ask(writer, "commit", edits=[{"set": "crowded", "value": f"{number:02}" * 64000}])
        ask(writer, "sync")
        writer.kill()
        shutil.rmtree(festival.folder / f"writer{number}")
        (festival.folder / f"writer{number}.witness").unlink()


def sell_on_the_web(festival):
    (festival.folder / "bearers").write_text(BEARER)
    command = [festival.binary, "gateway", "--data", "web", "--witness", "web.witness", "--token", festival.token("web", role="gateway")]
    gateway = subprocess.Popen([*command, "--listen", GATEWAY, "--bearer-tokens", "bearers"], cwd=festival.folder, stdout=subprocess.PIPE)
    festival.processes.append(gateway)
    gateway.stdout.readline()
    request = {"sale": "north/fri/web/1", "lines": [seat("1F")]}
    headers = {"Authorization": f"Bearer {BEARER}", "Content-Type": "application/json", "Idempotency-Key": "basket-1"}
    answer = json.load(urllib.request.urlopen(urllib.request.Request(f"http://{GATEWAY}/v1/sales", json.dumps(request).encode(), headers)))
    assert answer["outcome"] == "confirmed", answer
    gateway.kill()
    gateway.wait()
    return {"request": request, "answer": answer}


def deliver_twice(festival):
    """`twin` is a copy of a device from just before it uploaded, so the servers know its outbox by fingerprint."""
    original = festival.join("original")
    hold(original, "1G")
    ask(original, "set_offline", offline=True)
    sell(original, "twice", seat("1G"))
    original.kill()
    festival.copy_device("original", "twin")
    original = festival.open("original")
    ask(original, "sync")
    original.kill()
    shutil.rmtree(festival.folder / "original")
    (festival.folder / "original.witness").unlink()


def trade(festival):
    found(festival)
    till = lose_sales_to_a_restore(festival)
    force_north(festival)
    crowd_a_row(festival)
    expected = {"token": festival.token("newcomer", role="till"), "web": sell_on_the_web(festival)}
    expected["code"] = sell(till, "printed", seat("1C"), codes=True)["codes"][0]["code"]
    expected["refunded_code"] = sell(till, "refunded", seat("1D"), codes=True)["codes"][0]["code"]
    ask(till, "refund", sale="north/fri/main/refunded")
    sell(till, "upgraded", seat("1E"), caps(1), cashier="Ann", tender="cash")
    ask(till, "upgrade", sale="north/fri/main/upgraded", to=seat("1H"))
    ask(till, "scan", sale="north/fri/main/kept")
    ask(till, "note", sale="north/fri/main/kept", note="seat", text="aisle")
    deliver_twice(festival)
    hold(till, "2A", "2B")
    ask(till, "sync")

    gate = festival.open("gate", festival.token("gate", role="gate"))
    ask(gate, "watch_gate", day="fri")
    ask(gate, "sync")
    gate.kill()
    stolen = festival.join("stolen")
    festival.order("revoke", "stolen")
    ask(stolen, "commit", edits=[{"add": "visits", "amount": 1}])
    wait_until(lambda: ask(stolen, "status")["unreceived_groups"] == 0, "the group is in quarantine")
    stolen.kill()

    books = {book: festival.run("export", "north", "--cluster", ".", f"--{book}", "-") for book in ("orders", "ledger")}
    expected |= {book: [json.loads(line) for line in text.splitlines()] for book, text in books.items()}
    expected["stock"] = {scope: ask(till, "stock", scope=scope)["items"] for scope in ("north", "tour")}
    expected["hidden"] = ask(till, "fetch", scope="south", keys=["crowded"])["rows"][0]["hidden"]
    expected["alarms"] = json.loads(festival.run("status", "alarms", "--cluster", ".", "--json"))["alarms"]
    festival.run("backup", "backup.bin", "--cluster", ".")

    # The open files the journal, so that the till has records in its database, its journal and its witness.
    till.kill()
    time.sleep(2)  # Long enough for a checkpoint, so that the rows are in the state and not only in the log.
    festival.stop(range(1, 6))
    till = festival.open("till")
    sell(till, "offline", seat("2A"))
    sell(till, "pending", seat("2C"), pending=True, wait_ms=0, outcome="pending")
    expected["till"] = [
        {"request": {"op": op, **fields}, "answer": ask(till, op, **fields)}
        for op, fields in [("holdings", {}), ("gate_list", {"day": "fri"}), ("takings", {"day": "fri"})]
    ]
    till.kill()
    (festival.folder / "expected.json").write_text(json.dumps(expected, indent=1))


def main(binary, archive):
    with tempfile.TemporaryDirectory() as scratch:
        festival = Festival(Path(binary).resolve(), Path(scratch, "festival"))
        festival.folder.mkdir()
        try:
            trade(festival)
        finally:
            for process in festival.processes:
                process.kill()
        with tarfile.open(archive, "x:gz") as tar:
            tar.add(festival.folder, ".", filter=lambda entry: None if "/LOG" in entry.name else entry)


if __name__ == "__main__":
    main(*sys.argv[1:])
