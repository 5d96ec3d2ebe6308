#!/usr/bin/env python3
"""Times each command and call, while trade goes on."""

import argparse
import itertools
import os
import statistics
import subprocess
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from festival import Festival, http, peak_mb

REPEATS = 5
# A call that takes longer is repeated only twice, and one that takes ten times as long not at all.
QUICK_S = 2
HERE = Path(__file__).resolve().parent
CAP = {"item": "cap", "price": 5, "admits": True}


def measure(name, call, device=None, repeats=REPEATS):
    if not any(text in name for text in arguments.only or [""]):
        return
    times = []
    while len(times) <= (0 if times and times[0] > 10 * QUICK_S else 2 if times and times[-1] > QUICK_S else repeats):
        began = time.monotonic()
        outcome = call()
        times.append(time.monotonic() - began)
        if repeats == 0:
            break
    again = f"{1000 * statistics.median(times[1:]):.0f}" if times[1:] else ""
    memory = peak_mb(device.process) if device else outcome if isinstance(outcome, int) else ""
    print(f"| {name} | {1000 * times[0]:.0f} | {again} | {memory} |", flush=True)


def new_sale():
    return f"north/today/desk/{os.urandom(6).hex()}"


def reports(festival, day):
    for name, op, fields in [
        ("stock of the busiest item", "stock", {"item": "ware-0"}),
        ("stock of an unsold item", "stock", {"scope": "tour", "item": "idle-7"}),
        ("stock of a site, touched", "stock", {"touched": True}),
        ("stock of a site, all", "stock", {}),
        ("stock of the root, touched", "stock", {"scope": "tour", "touched": True}),
        ("takings of the day", "takings", {"site": "north", "day": day}),
        ("find_orders, no match, one day", "find_orders", {"text": "nobody", "days": [day]}),
        ("find_orders, no match", "find_orders", {"text": "nobody"}),
        ("find_orders, many match", "find_orders", {"text": "example"}),
    ]:
        desk = festival.device("desk")
        measure(f"json: {name}", lambda desk=desk, op=op, fields=fields: desk.text(op, **fields), desk)


def till(festival, day, old_sale):
    desk = festival.device("desk")
    seats = [[f"{row}-{seat}" for seat in range(100)] for row in range(100)]
    desk("create_items", items=[{"item": "cap", "count": 10**6}, {"item": "hall", "seats": seats}])
    desk("watch_gate", day="today", events=False)
    desk("watch_orders", day="today", events=False)
    sold = iter([desk("sell", sale=new_sale(), lines=[CAP], codes=True) for _ in range(50)])
    desk("sync")
    numbers = itertools.count()
    for op, fields in {
        "status": {}, "sync": {}, "holdings": {}, "shortages": {}, "catalog": {}, "items": {}, "reservations": {},
        "commit": {"edits": []}, "read": {"prefixes": [{"prefix": "order/today/"}]}, "fetch": {"prefixes": ["order/today/"]},
        "order": {"sale": old_sale, "admitted": True}, "codes": {"sale": old_sale}, "note": {"sale": old_sale, "text": "seen"},
        "seat_map": {"item": "hall"}, "set_item": {"item": "cap", "title": "Cap"}, "held_by": {"devices": [desk.name]},
        "add_stock": {"items": [{"item": "cap", "count": 1}]}, "withdraw": {"item": "cap", "count": 1},
        "hold": {"item": "cap", "count": 50}, "prepare": {"items": [{"item": "cap", "per_hour": 9}], "hours": 1}, "hand_back": {},
        "takings": {"day": "today"}, "gate_list": {"day": "today"}, "forget_day": {"day": "yesterday"},
        "audit": {"day": day, "stall": old_sale.split("/")[2], "detached": True},
    }.items():  # fmt: skip
        measure(f"json: {op}", lambda op=op, fields=fields: desk.text(op, **fields))
    for name, call in {
        "create_items": lambda: desk("create_items", items=[{"item": f"{desk.name}-{next(numbers)}", "count": 1}]),
        "sell": lambda: desk("sell", sale=new_sale(), lines=[CAP]),
        "sell and void": lambda: desk("void", sale=desk("sell", sale=new_sale(), lines=[CAP])["sale"]),
        "reserve and confirm": lambda: desk("confirm", sale=desk("reserve", sale=new_sale(), lines=[CAP])["sale"]),
        "reserve and cancel": lambda: desk("cancel", sale=desk("reserve", sale=new_sale(), lines=[CAP])["sale"]),
        "refund": lambda: desk("refund", sale=next(sold)["sale"]),
        "upgrade": lambda: desk("upgrade", sale=next(sold)["sale"], to=CAP),
        "transfer": lambda: desk("transfer", sale=next(sold)["sale"], to={"name": "Ada"}),
        "scan": lambda: desk("scan", code=next(sold)["codes"][0]["code"], day="today"),
        "ticket": lambda: desk("ticket", sale=next(sold)["sale"]),
    }.items():
        measure(f"json: {name}", call)
    for op in "watch_gate", "watch_orders":
        fresh = festival.device("fresh")
        measure(f"json: {op} of the day", lambda op=op, fresh=fresh: fresh(op, day=day, events=False), fresh, repeats=0)


def gateway(festival, day, old_sale):
    def sell_and_post(first: str, path: str, body: dict[str, object]) -> None:
        call(path, {"sale": call(first, {"sale": new_sale(), "lines": [CAP]})["sale"], **body})

    call = festival.gateway()
    for path in "status", "stock?item=ware-0", f"takings?day={day}", "items", "seats?item=hall", "rows?prefix=order/", f"orders/{old_sale}":
        measure(f"gateway: GET {path.replace('?', '/').split('/')[0]}", lambda path=path: call(path))
    measure("gateway: POST sales", lambda: call("sales", {"sale": new_sale(), "lines": [CAP]}))
    measure("gateway: POST orders/search", lambda: call("orders/search", {"text": "nobody"}))
    for path in "reservations", "shortages", f"orders/{old_sale}/codes":
        measure(f"gateway: GET {path.split('/')[-1]}", lambda path=path: call(path))
    for path, body in {
        "stock/additions": {"items": [{"item": "cap", "count": 1}]}, "stock/withdrawals": {"item": "cap", "count": 1},
        "items": {"item": "cap", "title": "Cap"}, "commits": {"edits": [{"set": "notice/doors", "value": "open"}]},
    }.items():  # fmt: skip
        measure(f"gateway: POST {path}", lambda path=path, body=body: call(path, body))
    for first, path, body in [
        ("sales", "refunds", {}), ("sales", "voids", {}), ("sales", "erasures", {}), ("sales", "transfers", {"to": {"name": "Ada"}}),
        ("reservations", "reservations/confirmations", {}), ("reservations", "reservations/cancellations", {}),
    ]:  # fmt: skip
        measure(f"gateway: POST {first}, then {path}", partial(sell_and_post, first, path, body))


def console(festival):
    def get(page):
        return http(f"{festival.console}/api/{page}", festival.password)

    def until_searched(page):
        while get(page)["coverage"]["searching"]:
            time.sleep(0.2)

    for page in "cluster", "devices", "tap-to-gate", "items?scope=north", "items?scope=tour&search=nothing", "item?scope=north&item=ware-0":
        measure(f"console: {page}", lambda page=page: get(page))
    measure("console: trade, until whole", lambda: until_searched("trade"), repeats=0)


def command_line(festival, day):
    for words in [
        "token --home north --name spare", "cluster show", "cluster devices", "cluster quarantine", "status devices", "status stock north",
        "status item north ware-0", "status", "release-frozen", "status alarms",
        "export north --day DAY --orders /dev/null", "export north --day DAY --ledger /dev/null",
    ]:  # fmt: skip
        filled = words.replace("DAY", day).replace("spare", os.urandom(4).hex()).split()
        measure(f"cli: {words}", lambda filled=filled: festival.command(*filled), repeats=0)


def upkeep(festival: Festival, day: str, old_sale: str) -> None:
    """The commands that change a cluster or copy it. The last archives the long day."""
    festival.command("cluster", "set-roles", HERE / "../../docs/roles.toml")
    lost = festival.device("lost", "till")
    lost("prepare", items=[{"item": "cap", "per_hour": 9}], hours=1)
    lost("sync")
    lost.process.terminate()
    lost.process.wait()
    blanks = {"DAY": day, "SALE": old_sale, "DEVICE": lost.name}
    for words in [
        "cluster revoke DEVICE", "cluster reinstate DEVICE", "cluster revoke DEVICE", "cluster discard DEVICE --accept-losing-edits",
        "cluster release DEVICE --accept-selling-twice", "cluster release DEVICE --accept-selling-twice --unordered",
        "cluster replace-after 900", "cluster certificate-life 40000000", "cluster renew-server 1",
        "cluster add-scope south --hosts 1,2,3", "backup backup.bin", "restore backup.bin --into restored", "erase SALE",
        "erase --matching name=nobody --dry-run", "archive day.bin --site north --day DAY --past DAY", "archive day.bin --check",
    ]:  # fmt: skip
        filled = [blanks.get(word, word) for word in words.split()]
        measure(f"cli: {words}", lambda filled=filled: festival.command(*filled), repeats=0)


def sdks(festival, day, old_sale):
    for program, script in (arguments.python, "sdk.py"), (arguments.node, "sdk.mjs"):
        if program:
            subprocess.run([program, HERE / script, *festival.enrolment("app", "operator"), day, old_sale], check=True)


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("folder", type=Path)
parser.add_argument("--sales", type=int, default=100_000, help="in the long day. A third as many are in the day before")
parser.add_argument("--items", type=int, default=20_000, help="that the site sells")
parser.add_argument("--idle-items", type=int, help="at the root, never sold [default: as many]")
parser.add_argument("--rate", type=int, default=2000, help="of the trade that goes on")
parser.add_argument("--trade-s", type=int, default=90, help="how long that lasts")
parser.add_argument("--seamline", type=Path, default=HERE / "../../target/release/seamline")
parser.add_argument("--only", action="append", metavar="TEXT")
parser.add_argument("--upkeep", action="store_true", help="also time the commands that change the cluster, which uses the folder up")
parser.add_argument("--python", help="an interpreter that has the SDK")
parser.add_argument("--node", help="Node, once sdk/typescript is built")
arguments = parser.parse_args()
arguments.folder.mkdir(parents=True, exist_ok=True)
with ExitStack() as stack:
    festival = Festival(arguments.folder.resolve(), arguments.seamline.resolve(), stack)
    print("| call | first, ms | again, ms | MB |\n| --- | ---: | ---: | ---: |")
    if festival.is_new:
        festival.load(arguments.sales, arguments.items, arguments.idle_items or arguments.items)
        first_order = festival.device("scout")("find_orders", text="example", limit=1)["orders"][0]
        (festival.folder / "old-sale").write_text(first_order["sale"])
    old_sale = (festival.folder / "old-sale").read_text()
    # The lab's first day is its warm-up.
    day = old_sale.split("/")[1][:-1] + "2"
    trade = festival.trade(arguments.items, arguments.rate, arguments.trade_s)
    time.sleep(15)
    reports(festival, day)
    till(festival, day, old_sale)
    gateway(festival, day, old_sale)
    sdks(festival, day, old_sale)
    console(festival)
    command_line(festival, day)
    if arguments.upkeep:
        upkeep(festival, day, old_sale)
    print(trade.stdout.read())
