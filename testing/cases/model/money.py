"""Discounts, tax and tenders, by the rules in docs/payments.md."""

from fractions import Fraction
from math import floor

from cases.rig.processes import Json

PRICES = {"arena": 4500, "poster": 700, "pass": 12_000, "beer": 510, "entry": 3001}
# A poster has none.
TAX_RATES = {"arena": "20", "pass": "5.5", "beer": "20", "entry": "0"}

Tendered = tuple[str, int, int]  # A tender, its amount with the tip, and the tip.


def count_of(offer: Json) -> int:
    return len(offer["seats"]) if "seats" in offer else int(offer["count"])


def unit_price(offer: Json) -> int:
    return PRICES[offer["item"]] - int(offer.get("discount", 0))


def price_of(offers: list[Json]) -> int:
    return sum(unit_price(offer) * count_of(offer) for offer in offers)


def total_of(request: Json) -> int:
    return price_of(request["lines"]) - int(request.get("discount", 0))


def spread(amount: int, places: list[int]) -> dict[int, int]:
    """The first places get the odd pennies."""
    each, odd = divmod(amount, len(places))
    return {place: each + (rank < odd) for rank, place in enumerate(places)}


def line_totals(request: Json) -> list[int]:
    """Each line in turn takes its share of what is left, rounded down."""
    left, costs, totals = total_of(request), [price_of([offer]) for offer in request["lines"]], []
    for index, cost in enumerate(costs):
        totals.append(left * cost // max(1, sum(costs[index:])))
        left -= totals[-1]
    return totals


def tax_in(total: int, rate: str) -> int:
    return floor(total * Fraction(rate) / (100 + Fraction(rate)) + Fraction(1, 2))


def split(total: int, payment: Json) -> list[Tendered]:
    """What each tender is charged. The tip is on the last ones."""
    tenders, tip = payment.get("tenders") or [{"tender": payment["tender"]}], payment.get("tip", 0)
    sign = -1 if total + tip < 0 else 1
    rest = abs(total + tip) - sum(it.get("amount", 0) for it in tenders)
    amounts = [it.get("amount", rest) for it in tenders]
    tips = [min(amount, max(0, abs(tip) - sum(amounts[index + 1:]))) for index, amount in enumerate(amounts)]
    return [(it["tender"], sign * amount, sign * part) for it, amount, part in zip(tenders, amounts, tips, strict=True)]
