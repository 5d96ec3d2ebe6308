"""What a confirmation says and sells, the traces of an erasure's date, and disks that hang or are nearly full."""

import shutil
import time

from pytest import mark

from cases.rig import CONTROL, ENTRY, FRIDAY, Cluster, Device, expect, line, result, seat, sync, until
from cases.rig.disks import hang_disk, small_disk
from cases.rig.processes import shifted_clock

NAME = "north/fri/main/1"
ADA = {"name": "Ada"}
MISSPELT = {"name": "Adda"}


def says_to_reverse_the_charge(answer):
    error = answer.get("error")
    return bool(error) and error["code"] != "unavailable" and error.get("state") != "confirmed"


def sell_and_forget(till, ticket, first_customer):
    """Confirms a reservation for Ada, and puts back the till's files from before that."""
    shutil.copytree(till.close().folder, "copy")
    till.open().sync().ask("reserve", sale=NAME, lines=[ticket], customer=first_customer, wait_ms=30_000)
    sale = till.ask("confirm", sale=NAME, customer=ADA)["sale"]
    shutil.rmtree(till.sync().close().folder)
    shutil.copytree("copy", till.folder)
    till.open().sync()
    return sale


@mark.fixed("pocket-1")
def test_a_confirmation_sells_the_days_that_were_reserved():
    cluster = Cluster()
    office = cluster.office(ticket=10)
    office.ask("set_item", item="ticket", price=4500, admits=True)
    office.sync()
    till, gate = cluster.device("till"), cluster.gate()
    assert result(till.ask("reserve", sale=NAME, lines=[line("ticket")], wait_ms=30_000)) == "reserved"
    office.ask("set_item", item="ticket", price=9000, **({} if CONTROL else {"days": ["sat", "sun"]}))
    sync(office, till)
    receipt = till.ask("confirm", sale=NAME, codes=True)
    sync(till, gate)
    expect(gate.scan(receipt) == "admitted", f"Friday's ticket was reserved and paid for, and this was sold: {receipt['lines']}")


@mark.fixed("pocket-2")
def test_a_restored_till_that_said_a_sale_stands_says_so_again():
    cluster, first_customer = Cluster(), ADA if CONTROL else MISSPELT
    till = cluster.device("till")
    sale = sell_and_forget(till, ENTRY, first_customer)
    till.attempt("reserve", sale=NAME, lines=[ENTRY], customer=first_customer)
    first, second = (till.attempt("confirm", sale=NAME, customer=ADA) for _ in range(2))
    assert sale in cluster.confirmed() and not says_to_reverse_the_charge(first)
    expect(not says_to_reverse_the_charge(second), f"it says {first}, and then {second}")


@mark.fixed("pocket-3")
def test_a_gateways_erasure_spares_what_a_slow_desk_writes_after_seeing_it():
    cluster = Cluster()
    gateway, desk = cluster.gateway(), cluster.device("supervisor", under=() if CONTROL else shifted_clock("-5m"))
    sale = desk.sell(1, ENTRY, customer=ADA)["sale"]
    desk.sync()
    until(lambda: gateway.call("/v1/erasures", {"sale": sale}, "erasure")[0] == 200)
    assert desk.sync().order(sale)["customer"] == {}
    desk.ask("note", sale=sale, text="wheelchair")
    desk.ask("transfer", sale=sale, to={"name": "Bo Peep"})
    desk.sync()
    time.sleep(5)  # Hosts look for late rows about once a second.
    order = str(desk.sync().order(sale))
    expect("wheelchair" in order and "Bo Peep" in order, f"the later note and holder are gone: {order}")


@mark.fixed("pocket-4")
def test_a_restored_till_that_watches_its_orders_does_not_refuse_the_retry_of_a_sold_seat():
    cluster, first_customer = Cluster(), ADA if CONTROL else MISSPELT
    cluster.office(arena=["A1"])
    till = cluster.device("supervisor")
    till.ask("watch_orders", day="fri")
    sell_and_forget(till, seat("A1"), first_customer)
    answer = till.attempt("reserve", sale=NAME, lines=[seat("A1")], customer=first_customer)
    expect(answer.get("outcome") != "refused", f"its buyer has that seat under that name, and hears {answer}")


@mark.fixed("pocket-5")
@mark.needs("strace")
def test_a_gateway_on_a_hung_disk_says_that_a_confirmation_is_in_doubt():
    cluster, name = Cluster(), "north/fri/web/1"
    gateway = cluster.gateway()
    assert gateway.call("/v1/reservations", {"sale": name, "lines": [ENTRY]})[0] == 201
    tracer = hang_disk(gateway.process, "fdatasync,fsync")
    _, answer = gateway.call("/v1/reservations/confirmations", {"sale": name}, limit_s=60)
    tracer.kill()
    until(cluster.confirmed)
    expect(not says_to_reverse_the_charge(answer), f"of a sale that stands, it said {answer}")


@mark.fixed("pocket-6")
def test_an_erasure_announces_no_note():
    desk = Cluster().device("supervisor")
    desk.ask("watch_orders", day="fri")
    sale = desk.sell(1, ENTRY, customer=ADA)["sale"]
    if not CONTROL:
        desk.ask("erase", sale=sale)
    later = desk.sell(2, ENTRY)["sale"]
    until(lambda: later in str(desk.heard("orders")))
    notes = [note for event in desk.heard("orders") for note in event.get("notes", [])]
    expect(not notes, f"nobody wrote a note, and the order has none, but the events name {notes}")


@mark.fixed("pocket-6")
def test_an_erasure_that_arrives_after_the_archive_leaves_no_broken_order():
    cluster = Cluster()
    desk = cluster.device("supervisor")
    desk.ask("watch_orders", day="fri")
    sale = desk.sell(1, ENTRY, customer=ADA)["sale"]
    desk.sync().offline().ask("erase", sale=sale)
    if CONTROL:
        desk.online().sync()
    cluster.must("archive", "fri.archive", *FRIDAY)
    desk.online().sync()
    cluster.must("archive", "fri.archive", *FRIDAY)
    left = cluster.export()
    expect(not left, f"the archived day still has {left}")


@mark.bug("pocket-7")
@mark.needs("strace")
def test_sales_are_answered_while_the_disk_hangs_in_writes_too():
    till = Cluster().device("till").offline()
    tracer = hang_disk(till.process, "fdatasync,fsync,pwrite64,fallocate,ftruncate")
    asked = [till.send("sell", sale=f"north/fri/main/{number}", lines=[ENTRY]) for number in range(300)]
    answers = [till.answer(asked[0], 35), till.answer(till.send("status"), 5)]
    tracer.kill()
    expect("no answer" not in str(answers), f"the first sale and `status` get {answers}")


@mark.fixed("pocket-8")
@mark.needs("namespaces")
def test_a_gate_gets_a_list_that_its_disk_has_room_for():
    """The list takes under 100 KiB of the disk."""
    cluster, disk = Cluster(), small_disk(60)
    desk, gate = cluster.device("supervisor"), cluster.gate(disk=disk)
    desk.pipeline({"op": "sell", "sale": f"north/sat/main/{number}", "lines": [ENTRY]} for number in range(1000))
    desk.sync()
    (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - (4000 if CONTROL else 1900) * 1024))
    answer = gate.answer(gate.send("watch_gate", day="sat", events=False), 20)
    expect(answer == {} and gate.syncs(20), f"it says {answer}, with the status {gate.ask('status')}")


@mark.fixed("pocket-9")
def test_a_till_whose_certificate_was_renewed_does_not_take_a_later_namesake_for_replaced():
    cluster = Cluster()
    first = cluster.device("supervisor").close()
    time.sleep(1.1)  # An enrolment is dated to the second.
    later = Device("later").open("--token", cluster.token("supervisor", "supervisor")).sync().close()
    clock = [] if CONTROL else shifted_clock("+200d")
    for server in cluster.servers.values():
        server.command[:0] = clock
    cluster.restart()
    for till in later, first:
        till.under = clock
        till.open().sync()
        time.sleep(2)
    sync(later, first)
    sale = later.offline().ask("reserve", sale=NAME, lines=[ENTRY])["sale"]
    later.ask("confirm", sale=sale)
    answer = first.attempt("confirm", sale=sale)
    sync(later.online(), first)
    assert first.order(sale)["state"] == "confirmed"
    expect(not says_to_reverse_the_charge(answer), f"of a sale that stands, it says {answer}")
