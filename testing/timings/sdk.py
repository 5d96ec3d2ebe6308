"""The Python SDK's part of run.py. Kotlin and Swift call the same library."""

import os
import statistics
import sys
import time

from seamline import Device, Need
from seamline.tickets import Offer, Till

directory, token, day, old_sale = sys.argv[1:]
with Device(directory, token=token) as device:
    device.sync()
    till = Till(device)
    till.watch_orders("today")
    cap = Offer(need=Need(scope="north", item="cap", count=1), price=5)

    def new_sale() -> str:
        return f"north/today/app/{os.urandom(6).hex()}"

    def sold() -> str:
        sale = new_sale()
        till.sell(sale, [cap])
        return sale

    def reserved() -> str:
        sale = new_sale()
        till.reserve(sale, [cap])
        return sale

    for name, call in {
        "transact": lambda: device.transact(lambda transaction: transaction.add("north", "visits", 1)),
        "read": lambda: device.read(lambda view: view.scan("north", "order/today/")),
        "sync": device.sync,
        "sell": sold,
        "sell and refund": lambda: till.refund(sold()),
        "sell and upgrade": lambda: till.upgrade(sold(), cap),
        "sell and void": lambda: till.void(sold()),
        "sell and erase": lambda: till.erase(sold()),
        "reserve and confirm": lambda: till.confirm(reserved()),
        "reserve and cancel": lambda: till.cancel(reserved()),
        "reprint": lambda: till.reprint(old_sale),
        "admissions": lambda: till.admissions(old_sale),
        "note": lambda: till.note(old_sale, "seen"),
        "catalog": till.catalog,
        "seat_map": lambda: till.seat_map("north", "hall"),
        "fetch": lambda: device.fetch("north", prefixes=["order/today/"]),
        "hold": lambda: device.hold(cap.need),
        "holdings": device.holdings,
        "hand_back": lambda: device.hand_back("north", "cap"),
        "withdraw_stock": lambda: device.withdraw_stock(cap.need),
        "status": device.status,
        "order": lambda: till.order(old_sale),
        "item_report": lambda: device.item_report("north", "ware-0"),
        "stock_report": lambda: device.stock_report("north"),
        "takings": lambda: till.takings(day, site="north"),
        "find_orders": lambda: till.find_orders("nobody"),
    }.items():
        times = []
        for _ in range(4):
            began = time.monotonic()
            call()
            times.append(1000 * (time.monotonic() - began))
        print(f"| python: {name} | {times[0]:.0f} | {statistics.median(times[1:]):.0f} | |", flush=True)
