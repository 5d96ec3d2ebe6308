"""Ways to falsify a record of `chaos`, and the rules that each must break. Every rule has one."""

from collections.abc import Callable

from .history import PLENTY, Call, History, Json, lines_of

Forgery = Callable[[list[Json]], None]
FORGERIES: dict[Forgery, set[str]] = {}
NEEDS: dict[Forgery, str] = {}


def breaks(*rules: str, needs: str = "founded") -> Callable[[Forgery], Forgery]:
    """`needs` is a kind of note without which the forgery does not apply."""
    def register(forgery: Forgery) -> Forgery:
        FORGERIES[forgery] = set(rules)
        NEEDS[forgery] = needs
        return forgery

    return register


def for_record(record: list[Json]) -> dict[Forgery, set[str]]:
    """Each disaster has rules that no other run is held to."""
    kinds = {entry["what"] for entry in record}
    return {forgery: rules for forgery, rules in FORGERIES.items() if NEEDS.get(forgery, "founded") in kinds}


def notes(record: list[Json], what: str) -> list[Json]:
    return [entry for entry in record if entry["what"] == what]


def answered(record: list[Json], op: str, **fields: object) -> list[Call]:
    """The calls whose answers have these fields. Their requests and answers are the record's own."""
    return [call for call in History(record).calls[op] if call.has_succeeded and fields.items() <= call.ok.items()]


def fail(record: list[Json], call: Call, **error: str) -> None:
    entry = next(entry for entry in notes(record, "got") if entry["line"].get("ok") is call.ok)
    entry["line"] = {"id": call.request["id"], "error": error}


def errors(record: list[Json], **fields: str) -> list[Json]:
    return [entry["line"] for entry in notes(record, "got") if fields.items() <= entry["line"].get("error", {}).items()]


def books(record: list[Json]) -> list[Json]:
    return [parts for parts in notes(record, "closed")[0]["books"] if lines_of(parts)]


def contested_rows(record: list[Json]) -> list[Json]:
    return [row for call in answered(record, "read") for row in call.ok.get("rows", []) if row.get("others")]


def listed_scans(record: list[Json]) -> list[Json]:
    return [scan for parts in books(record) for scan in parts["gate"]["scans"]]


def change_verdicts(record: list[Json], said: str, forged: str) -> None:
    for call in answered(record, "scan", verdict=said):
        call.ok["verdict"] = forged


@breaks("a request has one answer")
def answer_twice(record: list[Json]) -> None:
    record.append(notes(record, "got")[0])


@breaks("a receipt follows the answer that names its group")
def give_receipts_early(record: list[Json]) -> None:
    for note in notes(record, "received"):
        note["at"] -= 1


@breaks("only a full disk fails a request")
def fail_a_sound_disk(record: list[Json]) -> None:
    fail(record, answered(record, "hand_back")[-1], code="failed")


@breaks("what needs no stock is never refused")
def refuse_a_notice(record: list[Json]) -> None:
    fail(record, answered(record, "commit")[-1], code="unavailable")


@breaks("a claim ends by its deadline")
def answer_late(record: list[Json]) -> None:
    next(entry for entry in notes(record, "sent") if entry["line"]["op"] == "sell")["at"] -= 60


@breaks("a kill is not taken for a restore")
def always_say_restored(record: list[Json]) -> None:
    for note in notes(record, "ready"):
        note["line"]["restored"] = True


@breaks("no handheld stops by itself", "no log has a panic or an alarm")
def crash(record: list[Json]) -> None:
    record.append(record[-1] | {"who": "van", "what": "exit", "has_opened": True, "status": 101})
    notes(record, "inspected")[0]["outcries"].append("van.log: panicked")


@breaks("a write replaces what it saw, whatever the clocks say")
def keep_every_value(record: list[Json]) -> None:
    edits = [call.request["edits"][0] for call in answered(record, "commit")]
    contested_rows(record)[-1]["others"] = [edit["value"] for edit in edits if "value" in edit]


@breaks("the greatest value wins where that was asked for", "the latest write by its own clock wins")
def let_the_losers_win(record: list[Json]) -> None:
    for row in contested_rows(record):
        row["others"].insert(0, row["value"])
        row["value"] = row["others"].pop()


@breaks("a detached read has the device's own edit")
def hide_an_own_edit(record: list[Json]) -> None:
    notes(record, "fetched its own")[0]["rows"].clear()


@breaks("every seam finds a leader", "every seam ends with three voters", "edits are received while a seam stands still")
def never_recover(record: list[Json]) -> None:
    notes(record, "leaders")[0]["are_all_led"] = False
    notes(record, "inspected")[0]["voters"][0] = 2
    notes(record, "edited in a standstill")[0]["is_received"] = False


@breaks("all who have synced show the same")
def diverge(record: list[Json]) -> None:
    notes(record, "compared")[0]["digests"][0].append("another")


@breaks("honest trade raises no alarm")
def blame_a_till(record: list[Json]) -> None:
    notes(record, "inspected")[0]["alarms"].append({"kind": "ticket_without_stock"})


@breaks("a unit is sold again only after a refund")
def sell_one_unit_twice(record: list[Json]) -> None:
    lines = [call.ok["lines"][0] for call in answered(record, "sell", outcome="confirmed")]
    *earlier, last = (line for line in lines if line["item"] == PLENTY["item"])
    for line in earlier:
        line["units"] = [[last["units"][-1][0], line["count"]]]


@breaks("an item can be created again")
def refuse_an_item(record: list[Json]) -> None:
    fail(record, answered(record, "create_items")[-1], code="rejected")


@breaks("a key has one answer")
def forget_a_key(record: list[Json]) -> None:
    first, *later = answered(record, "add_stock")
    fail(record, next(call for call in later if call.request["key"] == first.request["key"]), code="rejected")


@breaks("a key takes no other change")
def take_a_used_key(record: list[Json]) -> None:
    errors(record, code="key_reused")[0].pop("error")


@breaks("each change to stock is made once", "a report adds up")
def restock_twice(record: list[Json]) -> None:
    notes(record, "closed")[0]["reports"][0]["stock"] += 5


@breaks("sold out is true")
def say_sold_out_of_plenty(record: list[Json]) -> None:
    refusals = answered(record, "sell", outcome="refused", index=0)
    next(call for call in refusals if call.request["lines"][0]["item"] == PLENTY["item"]).ok["reason"] = "sold_out"


@breaks("what was created is known")
def forget_an_item(record: list[Json]) -> None:
    answered(record, "sell", outcome="refused")[0].ok["reason"] = "unknown_item"


@breaks("offline, a till sells all that it holds and no more")
def oversell_offline(record: list[Json]) -> None:
    notes(record, "sold offline")[0]["more"] = "confirmed"


@breaks("a hold is never recalled", "a forecast of what is plentiful is met")
def take_rights_away(record: list[Json]) -> None:
    notes(record, "held a while")[0]["rights"].clear()
    notes(record, "stocked up")[0]["rights"].clear()


@breaks("a till that knows it is revoked sells nothing")
def ignore_a_revocation(record: list[Json]) -> None:
    notes(record, "sold while revoked")[0]["answer"] = "confirmed"


@breaks("what is free is offered again")
def stay_grey(record: list[Json]) -> None:
    notes(record, "at rest")[0]["shortages"].append(PLENTY)


@breaks("at rest, one customer can have all that is free", "at rest, the next customer is told the truth")
def say_none_now_at_rest(record: list[Json]) -> None:
    for note in notes(record, "asked for the rest"):
        note["answer"] = "none_now"


@breaks("no unit leaks")
def leave_a_unit_with_a_sound_handheld(record: list[Json]) -> None:
    report = notes(record, "closed")[0]["reports"][0]
    report["holders"].append({"holder": notes(record, "ready")[-1]["line"]["holder"], "units": [[10**6, 1]]})
    report["held"] += 1
    report["stock"] += 1


@breaks("a refused sale leaves no trace")
def book_a_refused_sale(record: list[Json]) -> None:
    answered(record, "sell", outcome="confirmed")[-1].ok["outcome"] = "refused"


@breaks("a second tap sells nothing more")
def sell_at_each_tap(record: list[Json]) -> None:
    for line in errors(record, state="confirmed"):
        line["ok"] = {"outcome": "pending", "group": "forged:1"}
        del line["error"]


@breaks("a name in use is a sale")
def call_a_free_name_used(record: list[Json]) -> None:
    fail(record, answered(record, "sell", outcome="refused")[-1], code="conflict", state="confirmed")


@breaks("a sale is what was asked for")
def overcharge(record: list[Json]) -> None:
    answered(record, "sell", outcome="confirmed")[-1].ok["lines"][0]["price"] += 1


@breaks("a confirmed sale is in all four books")
def lose_half_a_sale(record: list[Json]) -> None:
    History(record).books[answered(record, "sell", outcome="confirmed")[-1].ok["sale"]]["stock"] = None


@breaks("a confirmed sale is in all four books", "the ledger has each payment as its till was told it", "no unit leaks")
def lose_a_sale(record: list[Json]) -> None:
    history = History(record)
    history.closed["books"].remove(history.books[answered(record, "sell", outcome="confirmed")[-1].ok["sale"]])


@breaks("a pending sale settles once")
def settle_twice(record: list[Json]) -> None:
    record.append(notes(record, "settled")[-1])


@breaks("only a lost disk leaves a sale to be abandoned")
def leave_a_sale_pending(record: list[Json]) -> None:
    record.append({"what": "left pending", "sale": answered(record, "sell", outcome="confirmed")[-1].ok["sale"]})


@breaks("a refund frees just its places")
def free_another_unit(record: list[Json]) -> None:
    answered(record, "refund")[0].ok["lines"][0]["units"][0][0] += 1


@breaks("one till pays for a place once")
def pay_twice(record: list[Json]) -> None:
    call = answered(record, "refund")[0]
    exchange = [entry for entry in record if entry.get("run") == call.run and entry["line"].get("id") == call.request["id"]]
    record.extend(entry | {"run": "again"} for entry in exchange)


@breaks("the places that are ended were refunded", "a balance is the price of what is valid, less what was overpaid")
def undo_refunds(record: list[Json]) -> None:
    for line in (line for parts in books(record) for line in lines_of(parts)):
        line["ended_places"] = []


@breaks("takings are the ledger's payments")
def leave_out_a_drawer(record: list[Json]) -> None:
    answered(record, "takings")[-1].ok["currencies"][-1]["takings"].pop()


@breaks("two currencies are never added up")
def add_pounds_to_euros(record: list[Json]) -> None:
    next(line for line in errors(record, code="bad_request") if "currencies" in line["error"]["message"]).pop("error")


@breaks("a bad code is refused")
def admit_bad_codes(record: list[Json]) -> None:
    change_verdicts(record, "refused", "admitted")


@breaks("a genuine code is taken")
def refuse_good_codes(record: list[Json]) -> None:
    change_verdicts(record, "admitted", "refused")


@breaks("a gate goes by what it knows")
def admit_the_refunded(record: list[Json]) -> None:
    change_verdicts(record, "void", "admitted")


@breaks("a gate goes by what it knows")
def admit_who_is_inside(record: list[Json]) -> None:
    change_verdicts(record, "duplicate", "admitted")


@breaks("a gate goes by what it knows")
def void_good_tickets(record: list[Json]) -> None:
    change_verdicts(record, "admitted", "void")


@breaks("a scan is kept once, however often it is sent")
def save_scans_twice(record: list[Json]) -> None:
    for parts in books(record):
        parts["gate"]["scans"] *= 2


@breaks("a second entry, or one by a void ticket, is flagged", "an only entry is not flagged")
def invert_the_flags(record: list[Json]) -> None:
    for scan in listed_scans(record):
        scan["flagged"] = not scan["flagged"]


@breaks("an alarm tells of a second credit, and only of that", "an alarm tells of a second entry")
def silence_the_alarms(record: list[Json]) -> None:
    notes(record, "inspected")[0]["alarms"].clear()


@breaks("the lines share a discount, and each has its tax")
def move_a_penny_to_another_line(record: list[Json]) -> None:
    first, second = next(call.ok["lines"] for call in answered(record, "sell", outcome="confirmed") if len(call.ok["lines"]) == 2)
    first["total"] += 1
    second["total"] -= 1


@breaks("the lines share a discount, and each has its tax")
def round_tax_up(record: list[Json]) -> None:
    next(call for call in answered(record, "sell") if call.ok.get("tax")).ok["lines"][0]["tax"] = 1000


@breaks("the tenders add up to the total and the tip")
def pocket_a_tip(record: list[Json]) -> None:
    sale = next(call.ok for call in answered(record, "sell") if call.ok.get("tip"))
    sale["tenders"][-1]["amount"] -= sale["tip"]


@breaks("a sale is in the currency that it names, or in its site's")
def sell_in_dollars(record: list[Json]) -> None:
    answered(record, "sell", outcome="confirmed")[-1].ok["currency"] = "USD"


@breaks("a refund pays its places' share, in its order's currency")
def pay_back_the_full_price(record: list[Json]) -> None:
    for call in answered(record, "refund"):
        call.ok["total"] = sum(line["price"] * line["count"] for line in call.ok["lines"])


@breaks("only the till that took a payment corrects it")
def correct_anybodys_sale(record: list[Json]) -> None:
    for entry in notes(record, "sent"):
        if entry["line"]["op"] == "correct":
            entry["who"] = "van"


@breaks("a till's correction is made, and keeps the total")
def change_a_total(record: list[Json]) -> None:
    answered(record, "correct")[0].ok["total"] += 1


@breaks("a till's correction is made, and keeps the total")
def refuse_corrections(record: list[Json]) -> None:
    fail(record, answered(record, "correct")[0], code="conflict")


@breaks("a correction takes the place of the payment before it, once")
def reverse_another_payment(record: list[Json]) -> None:
    payments = (payment for parts in books(record) for payment in parts["ledger"]["payments"])
    next(payment for payment in payments if payment.get("correction") == "reversal")["tenders"][0]["tender"] = "cheque"


@breaks("a query never shows half a group")
def query_a_sale_without_its_payment(record: list[Json]) -> None:
    next(note for note in notes(record, "queried") if note["rows"])["rows"][0][-1] = 0


@breaks("a query agrees with the reads around it")
def query_stale_tables(record: list[Json]) -> None:
    next(note for note in notes(record, "queried") if note["before"]["lines"])["rows"].clear()


@breaks("only a full disk fails a query")
def fail_a_query(record: list[Json]) -> None:
    fail(record, answered(record, "sql")[-1], code="unavailable")


@breaks("at rest, the tables have just the rows")
def drop_a_row_of_a_table(record: list[Json]) -> None:
    notes(record, "read its tables")[0]["tables"]["payments"].pop()


@breaks("with its region down, a till has its receipt in time", needs="sold elsewhere")
def park_late(record: list[Json]) -> None:
    notes(record, "sold with its region down")[0]["since"] -= 60


@breaks("a confirmed sale is in all four books", needs="sold elsewhere")
def lose_a_parked_sale(record: list[Json]) -> None:
    history = History(record)
    [sale] = answered(record, "sell", group=notes(record, "sold with its region down")[0]["group"])
    history.closed["books"].remove(history.books[sale.ok["sale"]])


@breaks("other regions' customers wait for nothing in it", "all of an item that is made meanwhile can be sold", needs="sold elsewhere")
def wait_for_a_dead_region(record: list[Json]) -> None:
    notes(record, "sold elsewhere")[0].update(was_root_forced=False, old="unavailable", new="none_now")


@breaks("the cluster waits for just those who are away", needs="struck")
def overlook_a_till(record: list[Json]) -> None:
    notes(record, "roll")[0]["listed"].pop()


@breaks("the wait ends once they have called, or at the flag", "a handheld that need not wait can sync", needs="struck")
def wait_for_good(record: list[Json]) -> None:
    notes(record, "waited")[0]["is_over"] = False
    notes(record, "served")[0]["is_served"] = False


@breaks("nothing that a lost seam kept is free until it is released", needs="struck")
def freeze_nothing(record: list[Json]) -> None:
    for report in notes(record, "frozen")[0]["reports"]:
        report["free"] += 1


@breaks("another site's own stock is not frozen", needs="gave up")
def freeze_everything(record: list[Json]) -> None:
    for report in notes(record, "frozen")[0]["reports"]:
        report["frozen"] += 1


@breaks("a kill is not taken for a restore", needs="struck")
def start_over_at_each_start(record: list[Json]) -> None:
    [struck] = notes(record, "struck")
    for note in (note for note in notes(record, "ready") if note["at"] > struck["at"]):
        note["line"]["holder"] = str(note["at"])
