"""Ways to falsify a record of archiving and erasing, and the promises that each must break."""

from ..box_office.forgeries import calls


def note(record, what):
    return next(entry for entry in record if entry["what"] == what)


def archive_twice(record):
    note(record, "orders")["orders"] *= 2
    next(call for call in calls(record, "takings") if "site" in call.request).ok["total"] *= 2


def lose_the_orders(record):
    note(record, "orders")["orders"].clear()


def rename_everybody(record):
    for order in note(record, "orders")["orders"]:
        order["customer"] = {"name": "Ada"}
    note(record, "searched")["files"].append("device.db")


def report_a_loss(record):
    note(record, "streamed")["states"]["lost"] = None
    note(record, "alarms")["kinds"].append("lost_sale")


FORGERIES = {
    archive_twice: {"a sale is in the books or in one archive", "the site's takings are its tills' cash"},
    lose_the_orders: {"a sale is in the books or in one archive", "stock counts archived sales"},
    rename_everybody: {"nobody else is erased", "an erased customer is not in the books", "no process's files have an erased name"},
    report_a_loss: {"the stream shows no sale as deleted or lost", "no alarm"},
}
