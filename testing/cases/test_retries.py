"""What a restored or replaced till makes of a sale's id that was used before."""

import contextlib
import shutil
import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, FRIDAY, Cluster, expect, line, result


@contextlib.contextmanager
def forgotten_by(till):
    """Servers get what the till does meanwhile. Its folder is then put back as it was before, and it syncs."""
    shutil.copytree(till.sync().close().folder, "copy")
    till.open()
    yield
    shutil.rmtree(till.sync().close().folder)
    shutil.copytree("copy", till.folder)
    assert till.open().sync().events[0]["restored"]


@mark.fixed("sales-1")
def test_a_restored_till_takes_no_other_sale_for_a_retry():
    till = Cluster().device("cashier")
    saturday, cash = {**ENTRY, "days": ["sat"]}, {"tender": "cash", "cashier": "ann"}
    others = {
        "day": ({**saturday, "days": ["sun"]}, cash),
        "price": ({**saturday, "price": 9900}, cash),
        "drawer": (saturday, {"tender": "card", "cashier": "cy", "customer": {"name": "Bo"}}),
    }
    with forgotten_by(till):
        for id in others:
            till.sell(id, saturday, **cash)
    for id, (ticket, payment) in others.items():
        answer = till.offer(f"new-{id}" if CONTROL else id, ticket, **payment)
        expect(answer.get("error", {}).get("state") != "confirmed", f"a sale with another {id} is said to be made already")


@mark.fixed("sales-2")
def test_a_restored_till_sells_another_basket_offline_under_a_forgotten_id():
    till, chips = Cluster().device("till"), line("chips", unlimited=True)
    with forgotten_by(till):
        till.sell_beers(range(2))
    till.sell(0, chips)
    answer = till.sync().offline().offer(2 if CONTROL else 1, chips, wait_ms=1000)
    expect(result(answer) == "confirmed", str(answer))


@mark.fixed("sales-7")
def test_a_restored_till_that_has_synced_sells_no_retry_again_offline():
    cluster = Cluster()
    till = cluster.device("till")
    with forgotten_by(till):
        sale = till.sell("retried", BEER)["sale"]
    if CONTROL:
        till.sell("other", BEER)
    time.sleep(3)  # It has time to learn what it had sold.
    till.sync().offline().offer("retried", BEER, wait_ms=1000)
    till.online().sync()
    expect({it for it in cluster.confirmed() if "/retried~" in it} == {sale}, "the retry is sold again")


@mark.fixed("sales-8")
def test_a_restored_till_knows_a_reservation_whose_confirmation_added_to_its_customer():
    cluster = Cluster()
    till, name, ann = cluster.device("till"), "north/fri/main/1", {"name": "Ann"}
    requests = [
        {"op": "reserve", "sale": name, "lines": [BEER], "customer": ann},
        {"op": "confirm", "sale": name, "customer": ann if CONTROL else {**ann, "email": "ann@example.org"}},
    ]
    with forgotten_by(till):
        for request in requests:
            till.ask(**request)
    for request in requests:
        till.attempt(**request)
    till.sync()
    expect(len(cluster.confirmed()) == 1, "the retry is sold again")


@mark.fixed("sales-9")
def test_a_replacement_till_does_not_deny_an_archived_sale():
    cluster = Cluster()
    till, name = cluster.device("till"), "north/fri/main/1"
    till.ask("reserve", sale=name, lines=[BEER])
    stamped = till.ask("confirm", sale=name)["sale"]
    shutil.rmtree(till.sync().close().folder)
    replacement = cluster.device("till")
    cluster.must("archive", "fri.archive", *FRIDAY)
    answer = replacement.sync().attempt("confirm", sale=stamped if CONTROL else name)
    expect(answer.get("error", {}).get("state") not in ("ended", "lost"), f"the app is told to reverse the charge: {answer}")
