"""A till that makes one sale. Usage: till.py DIRECTORY [TOKEN]. Only the first run needs the token."""

import sys

from seamline import Device, Forecast, Need, Refused
from seamline.tickets import Confirmed, Offer, Till, random_name

with Device(sys.argv[1], token=sys.argv[2] if len(sys.argv) > 2 else None) as device:
    till = Till(device)
    till.watch_orders("friday", "merch")
    [held] = device.prepare([Forecast(scope=device.root, item="t-shirt", units=10)])
    print(f"Holding {held} T-shirts, which it can sell with no network.")

    sale = f"{device.home}/friday/merch/{random_name()}"
    shirts = Offer(need=Need(scope=device.root, item="t-shirt", count=2), price=1500)
    match till.sell(sale, [shirts], customer={"name": "Ada"}):
        case Confirmed(receipt):
            print(f"Sold {receipt.sale} for {receipt.total} pence.")
        case Refused(reason=reason):
            sys.exit(f"No sale: {reason.name}")

    with till.orders_by_customer("name", "friday", "merch") as by_name:
        print(f"Ada's orders today: {len(by_name.find('Ada'))}.")

    try:
        device.received(timeout=10)
        print("The sale is safe on two servers.")
    except TimeoutError:
        print(f"The sale is saved here, and waiting for {device.status().waiting_for}.")
