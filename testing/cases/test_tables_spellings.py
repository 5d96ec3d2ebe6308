"""The books' tables know a name under both of its Unicode spellings."""

import unicodedata

from cases.rig import CONTROL, Cluster, expect, seat
from pytest import mark


@mark.fixed("native-9")
def test_orders_finds_a_seat_however_its_label_was_created() -> None:
    label = unicodedata.normalize("NFC" if CONTROL else "NFD", "É1")
    cluster = Cluster()
    cluster.office(arena=[label, "B1"])
    desk = cluster.device("supervisor")
    desk.ask("declare_books", days=["fri"])
    sale = desk.sell(1, seat(label))["sale"]
    for form in ("NFD", "NFC"):
        page = desk.ask("orders", seat=unicodedata.normalize(form, label))
        expect([order["sale"] for order in page["orders"]] == [sale], f"the seat is sold, and asking for it in {form} gives {page}")
