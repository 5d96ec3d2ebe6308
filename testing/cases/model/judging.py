"""Compares the store with the model, at rest."""

from collections import Counter

from cases.rig import eventually, expect
from cases.rig.processes import Json

from .books import STOCK, Drawer, Sale
from .faults import gather
from .venue import PATIENCE_S, Venue, places_in, same


def valid_in(line: Json) -> dict[int, str]:
    places = places_in(line["places"])
    ended = places if line["ended"] else places_in(line.get("ended_places", []))
    return {place: seat for place, seat in zip(places, line.get("seats") or [""] * len(places), strict=True) if place not in ended}


def late_refunds(venue: Venue) -> set[str]:
    """The archived sales of which the store has only a refund."""
    return {sale.name for sale in venue.books.sales if sale.refunded_late}


def judge_orders(orders: list[Json], sales: list[Sale]) -> None:
    same(sorted(order["sale"] for order in orders), sorted(sale.name for sale in sales), "the orders")
    by_name = {order["sale"]: order for order in orders}
    for sale in sales:
        order = by_name[sale.name]
        same((order.get("state"), order.get("customer", {}), order.get("notes", {})), (sale.state, sale.customer, sale.notes), order)
        lines = {line["line"]: (line["item"], valid_in(line), line.get("holder", {})) for line in order.get("lines", [])}
        same(lines, {id: (line.item, sale.refunded_late.get(id, line.valid), line.holder) for id, line in sale.lines.items()}, order)
        for shown in order.get("lines", []):
            line, places = sale.lines[shown["line"]], places_in(shown["places"])
            wanted = (sum(line.worth[place] for place in places), sum(line.tax.get(place, 0) for place in places))
            same((shown["total"], shown.get("tax", 0)), wanted, order)


def judge_day(venue: Venue, day: str) -> None:
    sales = [sale for sale in venue.books.sales if sale.day == day and not sale.is_archived]
    parts = {it["sale"]: it for it in venue.office.ask("audit", day=day, detached=True)["sales"]}
    parts = {name: it for name, it in parts.items() if name not in late_refunds(venue)}
    judge_orders([{"sale": name, **(it["order"] or {})} for name, it in parts.items()], sales)
    for sale in sales:
        ledger = parts[sale.name]["ledger"] or {}
        same((ledger.get("balance", 0), ledger.get("overpaid", 0)), (sale.balance, sale.overpaid), parts[sale.name])
        stock = {line["line"]: line["ended"] for line in (parts[sale.name]["stock"] or {}).get("lines", [])}
        same(stock, {id: not line.valid for id, line in sale.lines.items()}, parts[sale.name])
    if day in venue.archives:
        archived = [sale for sale in venue.books.sales if sale.day == day and sale.is_archived]
        judge_orders(venue.cluster.export(archive=venue.archives[day]), archived)


def judge_gate_list(venue: Venue, day: str) -> None:
    sales = [sale for sale in venue.books.sales if sale.state == "confirmed" and day in sale.days() and not sale.is_archived]
    tickets = {it["sale"]: it for it in venue.office.ask("gate_list", day=day, detached=True)["tickets"]}
    same(set(tickets) - late_refunds(venue), {sale.name for sale in sales}, f"the gate list of {day}")
    for sale in sales:
        ticket = tickets[sale.name]
        same({scan["scan"]: scan["verdict"] for scan in ticket["scans"]}, sale.scans.get(day, {}), ticket)
        wanted = {id: line.valid for id, line in sale.lines.items() if day in line.days}
        same({line["line"]: valid_in(line) for line in ticket["lines"] if line["line"] in wanted}, wanted, ticket)


def judge_takings(answer: Json, takings: Counter[Drawer], day: str) -> None:
    found = {(day, "", "", f"tax at {it['rate']}"): it["tax"] for it in answer["taxes"]}
    for it in answer["takings"]:
        found[day, it["till"], it["cashier"], it["tender"]] = it["total"]
        found[day, it["till"], it["cashier"], f"tips by {it['tender']}"] = it["tips"]
    wanted = {drawer: total for drawer, total in takings.items() if total and drawer[0] == day}
    same({drawer: total for drawer, total in found.items() if total}, wanted, "the takings")


def judge_stock(venue: Venue) -> None:
    def report() -> Json:
        return {it["item"]: (it["stock"], it["sold"], it["frozen"]) for it in venue.office.ask("stock")["items"]}

    wanted = {item: (stock, venue.books.sold(item), venue.books.frozen[item]) for item, stock in STOCK.items()}
    eventually(lambda: report() == wanted, PATIENCE_S)  # A seam frees a refund's units a moment after it has the refund.
    same(report(), wanted, "each item's stock, sold units and frozen units")


def judge_alarms(venue: Venue) -> None:
    def kinds() -> set[str]:
        return {alarm["kind"] for alarm in venue.cluster.alarms()}

    def raised_by(sales: list[Sale]) -> set[str]:
        verdicts = {verdict for sale in sales for scans in sale.scans.values() for verdict in scans.values()}
        causes = {"ended_twice": any(sale.overpaid for sale in sales), "second_scan": "duplicate" in verdicts}
        return {kind for kind, has_cause in causes.items() if has_cause}

    allowed = raised_by(venue.books.sales)
    needed = raised_by([sale for sale in venue.books.sales if sale.day == venue.today])
    expect(eventually(lambda: needed <= kinds() <= allowed, PATIENCE_S, 2), f"the alarms are not {needed}")


def judge(venue: Venue) -> None:
    gather(venue)
    for day in venue.days:
        judge_day(venue, day)
        judge_gate_list(venue, day)
        judge_takings(venue.office.ask("takings", day=day, site="north"), venue.books.takings, day)
        for till in venue.tills:
            judge_takings(till.must("takings", day=day), till.takings, day)
    for till in venue.tills:
        same({it["sale"] for it in till.must("reservations")["reservations"]}, set(till.reservations), f"the reservations of {till.name}")
    judge_stock(venue)
