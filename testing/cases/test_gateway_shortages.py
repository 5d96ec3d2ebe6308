"""What a web shop is told of stock, through a gateway with the shipped role."""

import threading
import time
from collections.abc import Iterator

from cases.rig import CONTROL, Cluster, Gateway, eventually, expect, seat, sync
from pytest import mark


def ask_for_seats(gateway: Gateway, labels: Iterator[str], is_over: threading.Event) -> None:
    for label in labels:
        gateway.call("/v1/reservations", {"sale": f"north/fri/web/{label}", "lines": [seat(label, scope="tour")]})
        if is_over.wait(0.04):
            return


@mark.fixed("units-4")
def test_a_gateway_offers_every_refused_seat_again_once_it_is_free() -> None:
    cluster = Cluster(is_proxied=True, tour=[4, 5, 6])
    labels = [f"S{number}" for number in range(3000)]
    office = cluster.office("tour", arena=[*labels, *(f"box-{number}" for number in range(12))])
    desk, gateway = cluster.device("supervisor"), cluster.gateway()
    desk.hold("arena", scope="tour", seats=labels)
    boxes = [desk.sell(number, seat(f"box-{number}", scope="tour"))["sale"] for number in range(12)]
    sync(desk, office)

    # The shop is 120 ms from its server, and the tour's seam is 80 ms beyond that.
    cluster.network.delay_s.update({"web": 0.06, **dict.fromkeys(cluster.servers, 0.04)})
    gateway.stop()
    gateway.start(*cluster.network.proxy("web"))
    is_over, wanted = threading.Event(), iter(labels)
    crowd = [threading.Thread(target=ask_for_seats, args=(gateway, wanted, is_over)) for _ in range(4)]
    for customer in crowd:
        customer.start()
    for box in boxes:
        time.sleep(1.5)
        if not CONTROL:
            desk.ask("refund", sale=box)
    is_over.set()
    for customer in crowd:
        customer.join()

    def grey_seats() -> list[object]:
        return list(gateway.call("/v1/shortages")[1]["shortages"])

    assert grey_seats()
    time.sleep(2)
    desk.ask("hand_back")
    assert eventually(lambda: office.ask("stock", scope="tour", item="arena")["items"][0]["free"] >= len(labels), 60)
    eventually(lambda: not grey_seats(), 20)
    grey = grey_seats()
    expect(not grey, f"{len(grey)} free seats stay among the shortages, such as {grey[:1]}")
