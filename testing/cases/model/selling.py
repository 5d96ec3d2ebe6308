"""Steps that make sales, and move stock to and from tills."""

from cases.rig import eventually, expect, result
from cases.rig.processes import Json

from .admitting import take_codes
from .books import SEATS, STOCK, Sale
from .money import total_of
from .venue import PATIENCE_S, PEOPLE, Till, Venue, error_of, require, same, tenders_in


def offers(venue: Venue, till: Till) -> list[Json]:
    """One line of each item that the till is sure to get."""
    books = venue.books
    seats = till.held_seats if till.offline_since else till.held_seats + books.free_seats()
    found: list[Json] = [{"item": item, "count": venue.random.randint(1, 3)} for item in ("beer", "entry")]
    if seats:
        found.append({"item": "arena", "seats": venue.some(sorted(seats, key=SEATS.index))})
    if passes := min(2, till.held_passes) if till.offline_since else 2:
        found.append({"item": "pass", "count": venue.random.randint(1, passes), "days": venue.days[-2:]})
    venue.random.shuffle(found)
    return found


def request_for(venue: Venue, till: Till, lines: list[Json]) -> Json:
    request = {"sale": f"north/{venue.today}/main/s{venue.step}", "customer": venue.pick(PEOPLE), **venue.discounted(till, lines)}
    return request | venue.payment(total_of(request), may_tip=True)


def seats_of(request: Json) -> list[str]:
    return [seat for line in request["lines"] for seat in line.get("seats", [])]


def use_up(till: Till, lines: list[Json]) -> None:
    for line in lines:
        till.held_seats = [seat for seat in till.held_seats if seat not in line.get("seats", [])]
        if line["item"] == "pass":
            till.held_passes = max(0, till.held_passes - line["count"])


def book(venue: Venue, till: Till, request: Json, receipt: Json) -> Sale:
    sale = venue.open_sale(till, receipt["sale"], request)
    venue.confirm_sale(till, sale)
    same((receipt["total"], receipt.get("tax", 0), tenders_in(receipt)), (sale.balance, sale.taxed.total(), sale.tenders), receipt)
    take_codes(sale, receipt, sale.tickets())
    return sale


def sell(venue: Venue, till: Till) -> None:
    request = request_for(venue, till, venue.some(offers(venue, till)))
    book(venue, till, request, till.claim("sell", "confirmed", codes=True, **request))
    use_up(till, request["lines"])


def sell_scarce(venue: Venue, till: Till) -> None:
    books = venue.books
    require(not till.offline_since)
    require(not any(sale.unsent_at and line.item == "poster" for sale in books.sales for line in sale.lines.values()))
    free = STOCK["poster"] - books.sold("poster") - books.frozen["poster"]
    request = request_for(venue, till, [{"item": "poster", "count": max(1, min(4, free))}])
    if free:
        book(venue, till, request, till.claim("sell", "confirmed", codes=True, **request))
    else:
        till.claim("sell", "none_now" if books.frozen["poster"] else "sold_out", **request)


def ask_for_anothers_seat(venue: Venue, till: Till) -> None:
    reserved = [seat for other in venue.tills for request in other.reservations.values() for seat in seats_of(request)]
    held = [seat for other in venue.tills if other is not till for seat in other.held_seats]
    frozen = [seat for seat, keeper in venue.books.kept_seats.items() if keeper == "frozen"]
    seat = venue.pick(venue.pick([venue.books.sold_seats(), reserved + held + frozen]))
    answer = till.call("sell", wait_ms=300, **request_for(venue, till, [{"item": "beer", "count": 1}, {"item": "arena", "seats": [seat]}]))
    reasons = ["none_now", "offline", "unavailable", "failed"]  # The last is a refusal on a slow disk.
    if seat in venue.books.sold_seats() + frozen:
        reasons.append("seat_taken")
    expect(result(answer) in reasons, f"{seat} is not on sale: {answer}")


def retry(venue: Venue, till: Till) -> None:
    require(till.used_names)
    for sale in venue.books.sales:
        # The books have no archived sale to recall, and no basket of a declined one. An erased one is sold again (drawer-7).
        is_beyond_recall = sale.name in till.recalled_names and (sale.is_archived or sale.state == "declined" or sale.is_erased)
        # A restored till recalls nothing of a day that it was told to forget: see "Names" in docs/tickets.md.
        is_beyond_recall |= sale.name in till.recalled_names and sale.day in till.forgotten_days
        if sale.name in till.used_names and not is_beyond_recall:
            answer = till.call("sell", wait_ms=30_000, **sale.request)
            same(error_of(answer), ("conflict", sale.state), answer)


def reserve(venue: Venue, till: Till) -> None:
    request = request_for(venue, till, venue.some(offers(venue, till)))
    answer = till.claim("reserve", "reserved", lasts_ms=86_400_000, **request)
    same(answer["total"], total_of(request), "a reservation's total")
    till.reservations[answer["sale"]] = request
    use_up(till, request["lines"])
    venue.books.kept_seats.update(dict.fromkeys(seats_of(request), till.name))


def confirm(venue: Venue, till: Till) -> None:
    name = venue.pick(till.reservations)
    request = till.reservations.pop(name)
    payment = {"tip": 0, **venue.payment(total_of(request), may_tip=True)} if venue.has_payments and venue.toss() else {}
    request = {field: value for field, value in request.items() if not (payment and field in ("tender", "tenders"))} | payment
    receipt = till.must("confirm", sale=venue.pick([name, request["sale"]]), codes=True, **payment)
    same(receipt["sale"], name, "the name of a confirmed reservation")
    book(venue, till, request, receipt).was_reserved = True


def cancel(venue: Venue, till: Till) -> None:
    """Its seats may stay with the till, unless that has handed back since it reserved them."""
    name = venue.pick(till.reservations)
    same(till.call("cancel", sale=name), {"cancelled": True}, name)
    del till.reservations[name]
    till.ended_reservations.append(name)
    free_kept_seats(venue, till, name)


def free_kept_seats(venue: Venue, till: Till, keeper: str) -> None:
    venue.books.pass_seats(keeper, f"awaits {till.name}" if till.offline_since else None)


def confirm_too_late(venue: Venue, till: Till) -> None:
    name = venue.pick(till.ended_reservations)
    require(not till.offline_since and f"/{venue.today}/" in name)
    has_ended = eventually(lambda: error_of(till.call("confirm", sale=name))[1] in ("ended", "lost"), PATIENCE_S, 0.5)
    expect(has_ended, f"the app is never told to reverse the charge of {name}")


def confirm_again(venue: Venue, till: Till) -> None:
    for sale in venue.some(sale for sale in venue.books.sales if sale.was_reserved and sale.till == till.name):
        answer = till.call(venue.pick(["confirm", "cancel"]), sale=venue.pick([sale.name, sale.request["sale"]]))
        code, state = error_of(answer)
        is_receipt = (answer.get("sale"), answer.get("total")) == (sale.name, total_of(sale.request))
        expect(is_receipt or state == "confirmed" or code == "unavailable", f"the app is told to reverse a sale's charge: {answer}")


def pend(venue: Venue, till: Till, seat: str) -> Json:
    request = request_for(venue, till, [{"item": "arena", "seats": [seat]}])
    venue.open_sale(till, till.claim("sell", "pending", pending=True, **request)["sale"], request)
    venue.books.kept_seats[seat] = "pending"
    return request


def leave_pending(venue: Venue, till: Till) -> None:
    """Asks for a free seat, which another till may then sell first."""
    require(till.offline_since)
    seat = venue.pick(venue.books.free_seats())
    free = {"label": seat, "state": "free"}
    expect(eventually(lambda: free in venue.office.ask("seat_map", item="arena")["rows"][0], PATIENCE_S), f"{seat} is never free")
    request = pend(venue, till, seat)
    rival = venue.pick(venue.tills)
    if not rival.offline_since:
        request = {**request, "sale": f"{request['sale']}-rival", "lines": [{"item": "arena", "seats": [seat]}]}
        request.pop("discount", None)  # Its role may allow none.
        # Nobody changes the rival's sale until the pending one has been declined.
        book(venue, rival, request, rival.claim("sell", "confirmed", codes=True, **request)).unsent_at = f"awaits {till.name}"


def leave_own_seat_pending(venue: Venue, till: Till) -> None:
    """Asks for a seat that this till has refunded or handed back since it went offline."""
    seat = venue.pick(seat for seat, keeper in venue.books.kept_seats.items() if keeper == f"awaits {till.name}")
    pend(venue, till, seat)


def settle(venue: Venue, till: Till, sale: Sale) -> None:
    events = eventually(lambda: till.device.heard("settled", sale=sale.name), PATIENCE_S)
    is_taken = sale.request["lines"][0]["seats"][0] in venue.books.sold_seats()
    same([event["outcome"] for event in events], ["declined" if is_taken else "confirmed"], (sale.name, events))
    sale.touched_at = venue.step
    till.last_sale = None
    if is_taken:
        sale.state = "declined"
        sale.customer.clear()
    else:
        venue.confirm_sale(till, sale)


def hold(venue: Venue, till: Till) -> None:
    require(not till.offline_since)
    seats = venue.some(venue.books.free_seats())
    till.claim("hold", "held", item="arena", seats=seats)
    till.held_seats += seats
    venue.books.kept_seats.update(dict.fromkeys(seats, till.name))
    if not till.held_passes:
        till.claim("hold", "held", item="pass", count=4)
        till.held_passes = 4


def hand_back(venue: Venue, till: Till) -> None:
    till.must("hand_back")
    if not till.offline_since:
        till.device.sync()
    same(till.must("holdings")["rights"], [], "rights after the end of a shift")
    till.held_seats = []
    till.held_passes = 0
    for name, request in till.reservations.items():
        venue.books.kept_seats.update(dict.fromkeys(seats_of(request), name))
    free_kept_seats(venue, till, till.name)
