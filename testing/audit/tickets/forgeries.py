"""Ways to falsify a record of tickets, and the promise that each must break."""

import copy

from .judge import ONLY_NOTES, Judge

FORGERIES = {}


def breaks(promise):
    def register(forge):
        FORGERIES[forge] = {promise}
        return forge

    return register


def entries(record, what, **fields):
    return [entry for entry in record if entry["what"] == what and fields.items() <= entry.items()]


def answers(record, **fields):
    """Each request whose answer has these fields, with the entry of that answer."""
    requests = {entry["id"]: entry["line"] for entry in entries(record, "sent")}
    found = [entry for entry in entries(record, "got") if "ok" in entry["line"] and fields.items() <= entry["line"]["ok"].items()]
    return [(requests[entry["id"]], entry) for entry in found]


def sale_keys(entry):
    return [key for key in entry.get("keys", []) if key.endswith("/")]


def streamed(record):
    return [parts for entry in entries(record, "stream", of="sales") for parts in entry["sales"] if parts["gate"]]


def forget(entry, sale):
    entry["keys"] = [key for key in entry["keys"] if f"/{sale.partition('/')[2]}/" not in key]


def bought_out(record):
    """A sale that was made and received when nothing could fail any more."""
    began = entries(record, "phase", phase="buy_out")[0]["at"]
    return next(request["sale"] for request, entry in answers(record, outcome="confirmed") if entry["at"] > began)


@breaks("a sale is in all four books or none")
def tear_a_sale(record):
    entry = next(entry for entry in entries(record, "view", reset=False) if sale_keys(entry))
    entry["keys"].remove(sale_keys(entry)[0])


@breaks("only whole groups that were asked for, and none that was refused")
def show_a_sale_that_was_refused(record):
    sale = bought_out(record)
    next(entry for request, entry in answers(record) if request.get("sale") == sale)["line"]["ok"] = {"outcome": "refused", "reason": "offline"}


@breaks("nothing before what its device had seen")
def hold_back_a_cause(record):
    for entry in entries(record, "stream", of="rows"):
        entry["keys"] = [key for key in entry["keys"] if "till1" not in key]


@breaks("no view shows a resale without the refund")
def hold_back_the_refunds(record):
    entry = entries(record, "final export")[0]
    entry["keys"] = [key for key in entry["keys"] if "/end/" not in key]


@breaks("a restart or a copy shows all that was saved")
def forget_own_sales_at_a_restart(record):
    for entry in entries(record, "view", reset=True):
        entry["keys"] = [key for key in entry["keys"] if entry["who"] not in key]


@breaks("a view never goes back, even over a kill")
def restart_with_an_older_view(record):
    for entry in entries(record, "view", reset=True):
        entry["keys"] = [key for key in entry["keys"] if entry["who"] in key]


@breaks("what was received is never lost")
def lose_a_sale(record):
    for entry in entries(record, "final export"):
        forget(entry, bought_out(record))


@breaks("a live query or a stream skips nothing")
def skip_a_sale_in_the_stream(record):
    sale = bought_out(record)
    for entry in entries(record, "stream", of="rows"):
        forget(entry, sale)


@breaks("a stream starts with all that its gateway has answered")
def leave_the_gateways_sales_out(record):
    for entry in entries(record, "stream", of="rows"):
        entry["keys"] = [key for key in entry["keys"] if "-web/" not in key]


@breaks("no part is broken, but by a note on a sale that its writer had not seen")
def show_a_note_without_the_sale_that_it_was_made_on(record):
    judge = Judge(record)
    note = next(act for act in judge.history.all if act.op == "note" and act.fate == "saved" and act.sale not in judge.blind_notes)
    parts = {"sale": note.sale, "order": {"broken": ONLY_NOTES}, "stock": None, "ledger": None, "gate": None}
    entries(record, "stream", of="sales")[0]["sales"].append(parts)


@breaks("confirmed sales never exceed stock")
def sell_a_seat_twice(record):
    lines = [line for order in entries(record, "final export")[0]["orders"] for line in order.get("lines", []) if line["seats"] and not line["ended"]]
    lines[0].update({field: lines[1][field] for field in ("scope", "item", "seats", "units")})


@breaks("sold_out is true")
def say_sold_out_too_soon(record):
    refusals = answers(record, reason="offline") + answers(record, reason="unavailable")
    request, entry = next((request, entry) for request, entry in refusals if "count" in request.get("lines", [{}])[0])
    entry["line"]["ok"] |= {"reason": "sold_out", "index": 0}
    request["lines"][0]["item"] = "plenty-0"


@breaks("seat_taken is true")
def say_that_a_free_seat_is_taken(record):
    sale = bought_out(record)
    for request, entry in answers(record, outcome="confirmed"):
        if entry["at"] > entries(record, "phase", phase="buy_out")[0]["at"] and "seats" in request["lines"][0] and request["sale"] != sale:
            entry["line"]["ok"] = {"outcome": "refused", "reason": "seat_taken", "index": 0}


@breaks("the books agree, and the ledger has each payment")
def credit_twice(record):
    ledger = next(parts["ledger"] for parts in streamed(record) if parts["ledger"]["ended"])
    ledger["balance"] += sum(ledger["ended"].values())


@breaks("the ledger has what a till was told to take or pay")
def leave_the_refunds_out_of_the_ledger(record):
    for entry in entries(record, "final export"):
        for line in entry["ledger"]:
            del line["ledger"]["payments"][1:]


@breaks("a second scan is flagged")
def flag_no_scan(record):
    for parts in streamed(record):
        for scan in parts["gate"]["scans"]:
            scan["flagged"] = False


@breaks("nobody gets a second place")
def give_an_upgrade_new_places(record):
    for parts in streamed(record):
        upgrades = {line["line"] for line in parts["order"]["lines"] if "replaces" in line}
        for line in (line for book in ("order", "gate") for line in parts[book]["lines"] if line["line"] in upgrades):
            line["places"] = [[first + 100, count] for first, count in line["places"]]


@breaks("a gate's verdict is true")
def admit_again(record):
    for _, entry in answers(record, verdict="duplicate"):
        entry["line"]["ok"]["verdict"] = "admitted"


@breaks("a key has one answer")
def answer_a_retry_differently(record):
    entry = entries(record, "got", status=200)[0]
    again = copy.deepcopy(entry)
    again["line"]["ok"]["group"] = "another:1"
    record.insert(record.index(entry) + 1, again)


@breaks("an export's files are of one cut")
def export_an_older_ledger(record):
    entries(record, "export")[-1]["ledger"].pop()


@breaks("an order is what its customer was told")
def misquote(record):
    sale = bought_out(record)
    next(entry for request, entry in answers(record) if request.get("sale") == sale)["line"]["ok"]["total"] += 1


@breaks("a gate's 32 MB are one state, and no older than before")
def leave_a_stale_row(record):
    entries(record, "bulk")[-1]["numbers"][0] -= 1


@breaks("replicas end up the same, byte for byte")
def diverge(record):
    entries(record, "digest")[0]["digest"] = "0"


@breaks("a stock report agrees with the orders")
def free_a_unit_twice(record):
    report = entries(record, "stock")[0]["items"][0]
    report["sold"], report["free"] = report["sold"] - 1, report["free"] + 1


@breaks("a unit has two tickets only after a restore, and then with an alarm")
def restore_two_tickets_for_a_seat_in_silence(record):
    lines = [line for order in entries(record, "final export")[-1]["orders"] for line in order.get("lines", []) if line["seats"] and not line["ended"]]
    lines[0].update({field: lines[1][field] for field in ("scope", "item", "seats", "units")})


@breaks("a unit has two tickets only after a restore, and then with an alarm")
def silence_the_alarm_for_a_lost_refund(record):
    for entry in entries(record, "stock"):
        for report in entry["items"]:
            report["alarms"] = []


@breaks("two tickets for a unit had a refund between them")
def oversell_with_an_alarm_after_the_restore(record):
    """The report is made to agree, so that only the lack of a refund is wrong."""
    refunded = {entry["line"]["sale"] for entry in entries(record, "sent") if entry["line"]["op"] in ("refund", "upgrade")}
    orders = [order for order in entries(record, "final export")[-1]["orders"] if order["sale"] not in refunded]
    lines = [line for order in orders for line in order.get("lines", []) if line["item"] == "plenty-0" and line["count"] == 1]
    first, second = [line for line in lines if line["scope"] == lines[0]["scope"]][:2]
    second["units"] = first["units"]
    report = [item for entry in entries(record, "stock", who=first["scope"]) for item in entry["items"] if item["item"] == "plenty-0"][-1]
    report |= {"sold": report["sold"] - 1, "frozen": report["frozen"] + 1, "alarms": report["alarms"] + [{"units": first["units"]}]}


@breaks("no server raises a false alarm")
def count_that_oversell_as_a_double_spend(record):
    oversell_with_an_alarm_after_the_restore(record)
    entries(record, "counters")[-1]["counters"]["double_spends"] += 1


@breaks("no server raises a false alarm")
def count_more_double_spends_than_lost_refunds(record):
    entries(record, "counters")[-1]["counters"]["double_spends"] += 100


@breaks("a restore leaves nothing free")
def thaw_a_unit_of_the_backup(record):
    report = next(report for entry in entries(record, "backup stock") for report in entry["items"] if report["frozen"])
    report["frozen"], report["free"] = report["frozen"] - 1, report["free"] + 1


@breaks("frozen stock does not sell")
def sell_frozen_stock(record):
    answers(record, outcome="refused")[-1][1]["line"]["ok"] = {"outcome": "confirmed"}
