"""The Python SDK behind as much of docs/json-lines.md as the audit needs. Its arguments are DATA WITNESS TOKEN PROXY."""

import json
import sys
import threading
import time

from seamline import Device, Need, Refused, SeamlineError, Shape
from seamline.tickets import Confirmed, Declined, Gate, Offer, Till, random_name

WRITER, LOCK, saved_count = random_name(), threading.Lock(), 0


def say(**line):
    with LOCK:
        print(json.dumps(line), flush=True)


def spawn(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def saved(**fields):
    """Tills don't name their groups, so number them as they are saved."""
    global saved_count
    with LOCK:
        saved_count += 1
        return {"group": f"{WRITER}:{saved_count}", **fields}


def row(entry):
    if entry.value is None:
        return {"key": entry.key, "gone": True}
    try:
        return {"key": entry.key, "value": entry.value.decode()}
    except UnicodeDecodeError:
        return {"key": entry.key, "value": {"hex": entry.value.hex()}}


def offer(price, admits, **need):
    return Offer(need=Need(**need), price=price, admits=admits)


def shown(answer):
    match answer:
        case Confirmed(receipt):
            lines = [dict(line=line.id, item=line.item, count=line.count, seats=line.seats, price=line.price, admits=line.admits) for line in receipt.sold]
            return saved(outcome="confirmed", sale=receipt.sale, total=receipt.total, lines=lines)
        case Refused():
            return {"outcome": "refused", "reason": answer.reason.name.lower(), "index": answer.need}
        case Declined(sale, reason):
            return {"outcome": "declined", "sale": sale, "reason": reason.name.lower()}
    return saved(outcome="pending")


class Driver:
    """A method for each `op`."""

    def __init__(self, device):
        self.device, self.till, self.gate = device, Till(device), None

    def sell(self, sale, lines, wait_ms, pending=False):
        return shown(self.till.sell(sale, [offer(**line) for line in lines], may_pend=pending, wait=wait_ms / 1000))

    def upgrade(self, sale, line, to, wait_ms):
        return shown(self.till.upgrade(sale, offer(**to), line=line, wait=wait_ms / 1000))

    def refund(self, sale, lines):
        return saved(total=-self.till.refund(sale, lines).total)

    def note(self, sale, text, note):
        self.till.note(sale, text, id=note)
        return saved()

    def scan(self, sale, scan):
        scanned = self.gate.scan_sale(sale, id=scan)
        return {"verdict": "unknown"} if scanned is None else saved(verdict=scanned.verdict.name.lower())

    def read(self, prefixes):
        entries = self.device.read(lambda view: [entry for shape in prefixes for entry in view.scan(**shape)])
        return {"rows": list(map(row, entries))}

    def status(self):
        return {"pending": self.device.status().pending}

    def watch(self, scope, prefix):
        self.device.watch(scope, prefix)
        self.device.held(scope, prefix)

    def watch_books(self):
        def deliver():
            changes = query.next()
            say(event="rows", initial=changes.reset, rows=list(map(row, changes.entries)))

        shapes = [Shape(scope=self.device.home, prefix=book) for book in ("order/", "stock/", "ledger/", "gate/")]
        for shape in shapes:
            self.watch(shape.scope, shape.prefix)
        query = self.device.live(*shapes)
        deliver()
        spawn(forever, deliver, 0)

    def watch_gate(self, day, events):
        self.gate = Gate(self.device, day)

    def hold(self, wait_ms, **need):
        self.device.hold(Need(**need), wait=wait_ms / 1000)

    def hand_back(self):
        self.device.end_shift()

    def sync(self, timeout_ms):
        self.device.sync(timeout_ms / 1000)


def answer(driver, request):
    request_id, op = request.pop("id"), request.pop("op")
    try:
        say(id=request_id, ok=getattr(driver, op)(**request) or {})
    except Exception as error:
        say(id=request_id, error={"code": type(error).__name__.split(".")[-1], "message": str(error)})


def forever(step, pause_s):
    while True:
        try:
            step()
        except SeamlineError as error:
            print(repr(error), file=sys.stderr)
            time.sleep(0.1)
        time.sleep(pause_s)


def main(data, witness, token, proxy):
    def tell_receipt():
        group = f"{WRITER}:{saved_count}"
        driver.device.received()
        say(event="received", group=group)

    driver = Driver(Device(data, token=token, witness=witness, proxy=proxy))
    say(event="ready", restored=driver.device.status().restored)
    spawn(forever, lambda: say(event="settled", **shown(driver.till.settle())), 0.1)
    spawn(forever, tell_receipt, 0.1)
    for text in sys.stdin:
        spawn(answer, driver, json.loads(text))


if __name__ == "__main__":
    main(*sys.argv[1:])
