"""Steps that print codes and scan them."""

from cases.rig.processes import Json

from .books import Sale
from .venue import Till, Venue, places_in, require, same


def take_codes(sale: Sale, answer: Json, tickets: set[tuple[str, int, str]]) -> None:
    codes = sorted(answer.get("codes", []), key=lambda code: code["place"])
    same(sorted((code["line"], code["place"], code.get("seat") or "") for code in codes), sorted(tickets), f"the codes of {sale.name}")
    sale.codes += codes


def listed_sales(venue: Venue) -> list[Sale]:
    return [sale for sale in venue.books.sales if not sale.unsent_at and venue.today in sale.days()]


def scan(venue: Venue, _: Till) -> None:
    sales = venue.some(sale for sale in listed_sales(venue) if sale.codes)
    venue.gate.sync()
    for sale in sales:
        show_codes(venue, sale)


def show_codes(venue: Venue, sale: Sale) -> None:
    """Shows a few of a sale's codes, old and new, so that some people come twice."""
    day = venue.today
    for number in range(5):
        code = venue.pick(sale.codes)
        line = sale.lines[code["line"]]
        person = (day, code["place"])
        is_replaced = code["place"] not in line.valid and any(code["place"] in other.valid for other in sale.lines.values())
        if day not in line.days:
            verdict = "wrong_day"
        elif is_replaced and sale.inside.get(person) == code["line"]:
            verdict = "left"
            del sale.inside[person]
        elif code["place"] not in line.valid:
            verdict = "void"
        elif person not in sale.inside:
            verdict = "admitted"
            sale.inside[person] = code["line"]
        elif venue.toss():
            verdict = "duplicate"
        else:
            verdict = "left"
            del sale.inside[person]
        id = f"g{venue.step}-{number}"
        for _attempt in range(venue.pick([1, 2])):
            answer = venue.gate.ask("scan", code=code["code"], day=day, scan=id, exit=verdict == "left")
            print(f"  gate scan {sale.name} {code['line']} {person} -> {answer}")
            same(answer.get("reason", answer["verdict"]), verdict, answer)
        if verdict != "wrong_day":
            sale.scans.setdefault(day, {})[id] = verdict


def admit_by_name(venue: Venue, _: Till) -> None:
    """That lets in the buyer's party, and spares transferred tickets."""
    day = venue.today
    sale = venue.pick(sale for sale in listed_sales(venue) if day not in sale.scans)
    party = {(day, place): id for id, line in sale.lines.items() if day in line.days and not line.is_transferred for place in line.valid}
    require(party)
    answer = venue.gate.sync().ask("scan", sale=sale.name, day=day, scan=f"g{venue.step}")
    same((answer["verdict"], places_in(answer["places"])), ("admitted", sorted(place for _day, place in party)), answer)
    sale.inside.update(party)
    sale.scans[day] = {answer["scan"]: "admitted"}


def scan_archived(venue: Venue, _: Till) -> None:
    sale = venue.pick(sale for sale in venue.books.sales if sale.codes and sale.is_archived and not sale.refunded_late)
    answer = venue.gate.sync().ask("scan", code=venue.pick(sale.codes)["code"], day=sale.day)
    same(answer.get("reason"), "wrong_day", answer)
