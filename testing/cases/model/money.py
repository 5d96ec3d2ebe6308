"""Discounts, tax and tenders, by the rules in docs/payments.md and journal/decisions/sharing-a-discount.md."""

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


def sold_lines(request: Json) -> list[tuple[Json, int]]:
    """The order's lines, each with its total. Whole lines get the odd pennies in turn, and the last that got none takes the rest."""
    offers, total = request["lines"], total_of(request)
    prices = [unit_price(offer) * total // max(1, price_of(offers)) for offer in offers]
    odd = total - sum(price * count_of(offer) for price, offer in zip(prices, offers, strict=True))
    passed_over = 0
    for index, offer in enumerate(offers):
        if unit_price(offer) and count_of(offer) <= odd:
            prices[index] += 1
            odd -= count_of(offer)
        elif unit_price(offer):
            passed_over = index
    lines = list(zip(offers, prices, strict=True))
    if odd:
        offer, price = lines[passed_over]
        lines[passed_over:passed_over + 1] = [(part_of(offer, slice(odd)), price + 1), (part_of(offer, slice(odd, None)), price)]
    return [(offer, price * count_of(offer)) for offer, price in lines]


def part_of(offer: Json, units: slice) -> Json:
    return offer | ({"seats": offer["seats"][units]} if "seats" in offer else {"count": len(range(offer["count"])[units])})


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
