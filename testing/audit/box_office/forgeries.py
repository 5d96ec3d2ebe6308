"""Ways to falsify a record of reservations, transfers and closings, and the promises that each must break."""

from .judge import CLOSING, SITE_WITH_SOUND_DISKS, Judge


def calls(record, op):
    """Their requests and answers are the record's own."""
    return Judge(record).of_op[op]


def orders(record):
    return [entry["orders"] for entry in record if entry["what"] == "orders"]


def reserve_one_seat_for_all(record):
    for call in calls(record, "reserve"):
        call.request["lines"][0]["seats"] = ["A0"]


def refuse_confirmations(record):
    for call in calls(record, "confirm"):
        call.ok.update(outcome="refused", total=0)


def confirm_after_expiry(record):
    for call in calls(record, "reserve"):
        call.request["lasts_ms"] = 1


def lose_the_orders(record):
    for of_site in orders(record):
        of_site.clear()


def keep_transferred_lines(record):
    for line in (line for of_site in orders(record) for order in of_site for line in order.get("lines", [])):
        line["ended"] = False


def admit_all(record):
    for call in calls(record, "scan"):
        call.ok["verdict"] = "admitted"


def admit_none(record):
    for call in calls(record, "scan"):
        call.ok["verdict"] = "void"


def strand_a_seat(record):
    reports = (report for call in calls(record, "stock") for report in call.ok["items"])
    next(report for report in reports if report["scope"] == SITE_WITH_SOUND_DISKS and report["item"] != CLOSING)["free"] -= 1


def ignore_closings(record):
    for op, outcome in (("hold", "held"), ("sell", "confirmed")):
        for call in calls(record, op):
            call.ok["outcome"] = outcome


FORGERIES = {
    reserve_one_seat_for_all: {"a reserved seat goes to nobody else"},
    refuse_confirmations: {"a live reservation is confirmed", "what is confirmed is what was reserved"},
    confirm_after_expiry: {"a cancelled or expired reservation is never a sale"},
    lose_the_orders: {"a confirmed sale is in the books", "stock counts as sold what the books do"},
    keep_transferred_lines: {"no unit is in two tickets"},
    admit_all: {"a seat admits one, however it was transferred", "a transfer voids the old code",
                "a refund or a void ends every holder's code"},
    admit_none: {"the last holder gets in"},
    strand_a_seat: {"what is not sold comes back"},
    ignore_closings: {"a closed item is lent to nobody", "a till that knows of a closing sells none"},
}
