"""Steps for what staff do after a sale."""

import dataclasses

from cases.rig import expect
from cases.rig.processes import Json

from .admitting import take_codes
from .books import SEATS, Line, Sale
from .faults import go_offline, go_online
from .money import price_of, split, total_of
from .selling import use_up
from .venue import PEOPLE, Till, Venue, error_of, require, same, tenders_in


def visible_sales(venue: Venue, till: Till) -> list[Sale]:
    require(till.watches or not till.offline_since)
    return [sale for sale in venue.books.sales if sale.state == "confirmed" and not sale.is_archived and till.knows(sale)]


def name_of(venue: Venue, sale: Sale) -> str:
    """With its stamp, or without."""
    return str(venue.pick([sale.name, sale.request["sale"]]))


def pick_tickets(venue: Venue, till: Till) -> tuple[Sale, str, list[int]]:
    require(till.is_supervisor)
    sale, id = venue.pick((sale, id) for sale in visible_sales(venue, till) for id, line in sale.lines.items() if line.valid and line.days)
    return sale, id, venue.some(sale.lines[id].valid)


def end(venue: Venue, till: Till, sale: Sale, places: list[int]) -> int:
    """Ends places in the model, and returns what they are worth. An offline till's refund frees no seat until it is sent."""
    sale.is_changed = True
    credit = 0
    for line in sale.lines.values():
        its_places = [place for place in places if place in line.valid]
        if till.offline_since and line.item == "arena":
            venue.books.kept_seats.update({line.valid[place]: f"awaits {till.name}" for place in its_places})
        credit += venue.books.end(line, its_places)
    return credit


def valid_places(*lines: Line) -> list[int]:
    return sorted(place for line in lines for place in line.valid)


def worth_of(sale: Sale, places: list[int]) -> int:
    return sum(line.worth[place] for line in sale.lines.values() for place in places if place in line.valid)


def pay_back(venue: Venue, till: Till, sale: Sale, places: list[int], answer: Json, drawer: Json) -> None:
    credit = end(venue, till, sale, places)
    same(answer.get("total"), credit, answer)
    same(tenders_in(answer, -1), venue.pay(till, sale, -credit, drawer), answer)


def refund(venue: Venue, till: Till) -> None:
    require(till.is_supervisor)
    sale = venue.pick(visible_sales(venue, till))
    places = valid_places(*sale.lines.values())
    if not places:
        same(error_of(till.call("refund", sale=sale.name))[0], "conflict", f"a second refund of {sale.name}")
        return
    ids = venue.some(id for id, line in sale.lines.items() if line.valid)
    few = venue.some(places)
    parts: list[tuple[Json, list[int]]] = [({}, places), ({"places": few}, few)]
    part, places = venue.pick([*parts, ({"lines": ids}, valid_places(*(sale.lines[id] for id in ids)))])
    drawer = {**venue.payment(worth_of(sale, places)), "day": venue.today}
    pay_back(venue, till, sale, places, till.call("refund", sale=name_of(venue, sale), **part, **drawer), drawer)


def refund_at_two_tills(venue: Venue, till: Till) -> None:
    """Both pay, and the units are freed once."""
    require(till.watches and not till.offline_since)
    other = venue.pick(other for other in venue.tills if other is not till and other.is_supervisor and not other.offline_since)
    sale = venue.pick(sale for sale in visible_sales(venue, till) if valid_places(*sale.lines.values()))
    drawer = {**venue.drawer(), "day": venue.today}
    other.device.sync()
    go_offline(venue, till)
    sale.overpaid = end(venue, other, sale, valid_places(*sale.lines.values()))
    taxed = sale.taxed
    for payer in (other, till):
        sale.taxed = taxed
        same(payer.must("refund", sale=sale.name, **drawer)["total"], sale.overpaid, sale.name)
        venue.pay(payer, sale, -sale.overpaid, drawer)
    other.device.sync()
    go_online(venue, till)


def void(venue: Venue, till: Till) -> None:
    sale = venue.pick(sale for sale in venue.books.sales if sale is till.last_sale and till.knows(sale))
    require(not sale.is_archived)
    if sale.is_changed and not till.watches:
        require(not till.offline_since)
        till.must("order", sale=sale.name)  # A void's own question gives up on a slow server.
    if sale.state == "confirmed" and not sale.is_changed:
        tenders = [{"tender": tender, "amount": amount} for tender, amount, _ in sale.tenders]
        drawer = {"cashier": sale.request["cashier"], "tenders": tenders, "tip": -sum(tip for _, _, tip in sale.tenders)}
        pay_back(venue, till, sale, valid_places(*sale.lines.values()), till.call("void", sale=name_of(venue, sale)), drawer)
        sale.is_voided = True
    expect("error" in till.call("void", sale=name_of(venue, sale)), f"{sale.name} is voided although it has changed or is pending")


def correct(venue: Venue, till: Till) -> None:
    sale = venue.pick(sale for sale in venue.books.sales if sale.name in till.correctable and till.knows(sale) and not sale.is_archived)
    total, tip = total_of(sale.request), sum(tip for _, _, tip in sale.tenders)
    payment = venue.payment(total, may_tip=True)
    del payment["cashier"]
    answer = till.call("correct", sale=name_of(venue, sale), **payment)
    if sale.is_voided or sale.state != "confirmed":
        same(error_of(answer)[0], "conflict", answer)
        return
    venue.take_tenders(till, sale.day, sale.request["cashier"], sale.tenders, -1)
    sale.tenders = split(total, {"tip": tip, **payment})
    venue.take_tenders(till, sale.day, sale.request["cashier"], sale.tenders)
    venue.touch(till, sale)
    same((answer.get("total"), tenders_in(answer)), (total, sale.tenders), answer)
    same(till.must("correct", sale=sale.name, **payment), answer | {"group": None}, "the retry of a correction")


def correct_anothers_sale(venue: Venue, till: Till) -> None:
    sale = venue.pick(sale for sale in venue.books.sales if sale.till != till.name or sale.name in till.recalled_names)
    same(error_of(till.call("correct", sale=sale.name, tender="cheque"))[0], "conflict", f"{till.name} corrects {sale.name}")


def void_an_earlier_sale(venue: Venue, till: Till) -> None:
    require(till.last_sale and till.last_sale.state == "confirmed")
    sale = venue.pick(sale for sale in venue.books.sales if sale is not till.last_sale)
    expect("error" in till.call("void", sale=sale.name), f"{sale.name} is voided, and is not the last sale of {till.name}")


def upgrade(venue: Venue, till: Till) -> None:
    sale, id, places = pick_tickets(venue, till)
    old = sale.lines[id]
    seats = sorted(till.held_seats if till.offline_since else venue.books.free_seats(), key=SEATS.index)[:len(places)]
    if len(seats) == len(places) and venue.toss():
        offer: Json = {"item": "arena", "seats": seats, "days": old.days}
    else:
        offer = {"item": "entry", "count": len(places), "days": sorted({*old.days, venue.pick(venue.days[-2:])})}
    [offer] = venue.discounted(till, [offer])["lines"]
    charge = price_of([offer])
    drawer = {**venue.payment(charge - worth_of(sale, places)), "day": venue.today}
    request = {"sale": name_of(venue, sale), "places": places, "to": offer, "new_line": f"u{venue.step}", **drawer}
    answer = till.claim("upgrade", "confirmed", line=id, codes=True, **request)
    difference = charge - end(venue, till, sale, places)
    same(answer["total"], difference, "an upgrade's total")
    new_id = answer["lines"][0]["line"]
    venue.books.add_line(sale, new_id, offer, places, charge)
    sale.lines[new_id].holder = dict(old.holder)
    sale.lines[new_id].is_transferred = old.is_transferred
    same(tenders_in(answer), venue.pay(till, sale, difference, drawer), answer)
    use_up(till, [offer])
    take_codes(sale, answer, sale.tickets(new_id))
    same(error_of(till.call("upgrade", **request))[0], "conflict", "the retry of an upgrade")


def transfer(venue: Venue, till: Till) -> None:
    sale, id, places = pick_tickets(venue, till)
    old = sale.lines[id]
    holder = venue.pick(PEOPLE)
    answer = till.must("transfer", sale=name_of(venue, sale), line=id, places=places, to=holder, codes=True)
    new_id = answer["lines"][0]["line"]
    moved = {place: old.valid.pop(place) for place in places}
    sale.lines[new_id] = dataclasses.replace(old, valid=moved, holder=dict(holder), is_transferred=True)
    sale.is_changed = True
    venue.touch(till, sale)
    take_codes(sale, answer, sale.tickets(new_id))


def note(venue: Venue, till: Till) -> None:
    sale = venue.pick(sale for sale in venue.books.sales if not sale.is_archived and till.knows(sale))
    id = f"n{venue.step}"
    sale.notes[id] = f"remark {venue.step}"
    for _ in range(venue.pick([1, 2])):
        till.must("note", sale=sale.name, note=id, text=sale.notes[id])
    venue.touch(till, sale)


def reprint(venue: Venue, till: Till) -> None:
    sale = venue.pick(sale for sale in visible_sales(venue, till) if sale.tickets())
    buyers = {ticket for ticket in sale.tickets() if not sale.lines[ticket[0]].is_transferred}
    take_codes(sale, till.must("codes", sale=name_of(venue, sale)), buyers)
    id = venue.pick(id for id in sale.lines if sale.tickets(id))
    take_codes(sale, till.must("codes", sale=sale.name, line=id), sale.tickets(id))


def search(venue: Venue, till: Till) -> None:
    sales = visible_sales(venue, till)
    person = venue.pick(PEOPLE)
    found = {order["sale"] for order in till.must("find_orders", text=person["name"].upper(), days=venue.days[:-1], limit=200)["orders"]}
    same(found & {sale.name for sale in sales}, {sale.name for sale in sales if person in sale.people()}, person)
