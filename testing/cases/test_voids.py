"""A till takes its last sale back."""

import signal
import time

from pytest import mark

from cases.rig import BEER, CONTROL, ENTRY, NEW, Cluster, expect, run, sync, until


@mark.fixed("sales-6")
@mark.parametrize("op", ["watch_orders", "watch_gate"])
def test_a_till_voids_no_sale_that_a_watch_has_shown_as_refunded(op):
    cluster = Cluster()
    till, desk = cluster.device("supervisor", "till"), cluster.device("supervisor", "desk")
    sale = till.sell(1, ENTRY)["sale"]
    sync(till, desk)
    desk.ask("refund", sale=sale)
    sync(desk, till)
    if CONTROL:
        assert till.order(sale)
    else:
        watch = till.send(op, day="fri")
        assert "error" not in till.answer(watch)
        until(lambda: any([sale, "1"] in event.get("ended", []) for event in list(till.events)))
        till.ask("unwatch", watch=watch)
    cluster.kill()
    answer = till.close().open().attempt("void", sale=sale)
    cluster.restart()
    sync(till, desk)
    expect(not until(desk.books)[sale]["ledger"]["overpaid"], f"the sale is paid back twice: {answer}")


@mark.fixed("sales-5", race=True)
def test_a_void_on_a_silent_link_does_not_hold_up_the_next_sale():
    """The void waits 3 s for a server."""
    cluster = Cluster()
    till = cluster.device("cashier")
    sale = till.sell(1, BEER)["sale"]
    till.sync()
    for server in cluster.servers.values():
        server.process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)  # Each of their threads stops.
    began = time.monotonic()
    if not CONTROL:
        till.send("void", sale=sale)
    till.sell(2, BEER, wait_ms=0)
    took_s = time.monotonic() - began
    expect(took_s < 2, f"a sale with no stock limit took {took_s:.1f} s")


@mark.fixed("files-3")
def test_a_salvaged_till_voids_only_its_last_sale():
    till = Cluster().device("supervisor").sync().offline()
    first, _, last = [till.sell(id, BEER)["sale"] for id in range(3)]
    till.close().open("--proxy", "socks5://127.0.0.1:1")
    for number in range(30):  # These take the sales' place in the journal.
        till.put(f"order/fri/main/other/note/{number}{till.tag}")
    till.close()
    if not CONTROL:
        (till.folder / "device.db").write_bytes(b"")
    run(NEW, "salvage", "--data", till.folder).must()
    till.open().sync()
    expect("error" in till.attempt("void", sale=first), "the first of three sales is voided")
    answer = till.attempt("void", sale=last)
    expect("error" not in answer, str(answer))
