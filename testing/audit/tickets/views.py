"""Judges every state of a site's books that anyone was shown: by a live query, the gateway's stream or an export."""

import collections

FOUR = {"order", "stock", "ledger", "gate"}
BOOKS_WITH = {"": FOUR, "end": FOUR - {"ledger"}, "add": FOUR - {"ledger"}, "pending": {"order"}, "note": {"order"}, "scan": {"gate"}}


def is_of_a_sale(key):
    """A payment for another site's order also has a copy among the takings of its till's site, which is no sale's row."""
    return not (key.startswith("ledger/") and key.split("/")[2] == "~")


def parse(site, key):
    """A key's sale, and its row: the book and the fact."""
    book, rest = key.split("/", 1)
    day, stall, name, fact = (rest.split("/", 2)[2] if book == "gate" else rest).split("/", 3)
    return f"{site}/{day}/{stall}/{name}", (book, fact)


def merged(rows):
    """Leaves out payments and who ended a line. Returns that, and whether each ending is in all its books, with its payment."""
    endings = {(book, fact) for book, fact in rows if fact.startswith(("end/", "pay/"))}
    ends = {fact for _, fact in endings if fact.startswith("end/")}
    whole = {(book, fact) for fact in ends for book in BOOKS_WITH["end"]} | {("ledger", "pay/" + fact.rpartition("/")[2]) for fact in ends}
    return rows - endings | {(book, "/".join(fact.split("/")[:2])) for book, fact in endings if fact in ends}, endings == whole


def subject(fact):
    """The fact that this one is about, or else itself. A sale's first lines are "1" and "2"."""
    kind, _, name = fact.partition("/")
    if kind == "end" and name not in ("1", "2"):
        return f"add/{name}"
    return "" if kind in ("end", "add", "scan") else fact


def rows_of(parts):
    """The rows that a decoded sale must have come from."""
    order, ledger = parts["order"] or {}, parts["ledger"]
    rows = {("order", f"note/{note}") for note in order.get("notes", {})}
    rows |= {("gate", f"scan/{scan['scan']}") for scan in (parts["gate"] or {}).get("scans", [])}
    if order.get("state") in ("pending", "declined"):
        rows.add(("order", "pending"))
    if ledger:
        rows.add(("ledger", ""))
    for book in ("order", "stock", "gate"):
        for line in (parts[book] or {}).get("lines", []):
            rows.add((book, "" if line["line"] in ("1", "2") else f"add/{line['line']}"))
            rows |= {(book, f"end/{line['line']}")} if line["ended"] else set()
    return rows


def books_agree(parts):
    """Whichever of the four are given: the same lines in each, every line charged once, and credited by each payment that ended it."""
    lines = (parts["order"] or {}).get("lines", [])
    if not lines:
        return not any(parts.get(book) for book in ("stock", "ledger", "gate"))
    cost = {line["line"]: line["price"] * line["count"] for line in lines}
    ledger = {
        "sale": sum(cost[line["line"]] for line in lines if "replaces" not in line),
        "added": {line["line"]: cost[line["line"]] for line in lines if "replaces" in line},
        "ended": {line["line"]: -cost[line["line"]] for line in lines if line["ended"]},
    }
    first, *later = (parts["ledger"] or {}).get("payments") or [{"amount": None}]
    charges, credits = ([entry for payment in later for entry in payment[kind].items()] for kind in ("added", "ended"))
    if first["amount"] != ledger["sale"] or sorted(charges) != sorted(ledger["added"].items()) or set(credits) != set(ledger["ended"].items()):
        return False
    if any(payment["amount"] != sum([*payment["added"].values(), *payment["ended"].values()]) for payment in later):
        return False
    balance = sum(payment["amount"] for payment in (first, *later))
    ledger |= {"payments": [first, *later], "balance": balance, "overpaid": sum(cost[line["line"]] for line in lines if not line["ended"]) - balance}
    for book in {"stock", "gate"} & parts.keys():
        copies = {copy["line"]: copy for copy in (parts[book] or {}).get("lines", [])}
        if copies.keys() != cost.keys() or not all(copies[line["line"]].items() <= line.items() for line in lines):
            return False
    return parts["ledger"] == ledger


def people(runs):
    return {place for first, count in runs for place in range(first, first + count)}


def has_a_place_each(lines):
    """Admissions are judged by place, so a sale must have no more places than people. An upgrade keeps those that it replaces."""
    places = {line["line"]: people(line["places"]) for line in lines}
    kept = [(places[line["line"]], places[line["replaces"]]) for line in lines if "replaces" in line]
    return all(len(places[line["line"]]) == line["count"] for line in lines) and all(new <= old or old <= new for new, old in kept)


def one_admission(ticket):
    """All scans of a person but the first admission are flagged, and that too if the person has no valid line left."""
    valid = set().union(*(people(line["places"]) - people(line["ended_places"]) for line in ticket["lines"]))
    inside = set()
    for scan in ticket["scans"]:
        admitted = people(scan["places"]) if scan["verdict"] == "admitted" else set()
        if scan["flagged"] == bool(admitted and admitted <= valid - inside):
            return False
        inside |= admitted
    return True


class View:
    """One reader's copy of one site. `causes` maps an act to facts that its device had been shown when it was sent."""

    def __init__(self, who, site, history, causes, expect):
        self.who, self.site, self.history, self.causes, self.expect = who, site, history, causes, expect
        self.rows, self.seats, self.is_decoded = {}, collections.defaultdict(set), False
        self.raw_rows = {}

    def facts(self, sale):
        return {fact for _, fact in self.rows.get(sale, ())}

    def has(self, sale, fact):
        """Decoded sales show the notes of an order only, and don't say that a confirmed one was once pending."""
        is_hidden = self.is_decoded and (fact == "pending" or fact.startswith("note/") and not self.facts(sale))
        return is_hidden or fact in self.facts(sale)

    def shows(self, act):
        return all(self.has(act.sale, fact) for fact in act.facts)

    def apply(self, entry):
        """Returns the facts that came, the facts that went, and the sales that changed."""
        self.is_decoded = "sales" in entry
        new = collections.defaultdict(set, {sale: set() for sale in self.rows} if entry["reset"] else {})
        for parts in entry.get("sales", []):
            new[parts["sale"]] = rows_of(parts)
        for change, keys in ((set.add, entry.get("keys", [])), (set.discard, entry.get("gone", []))):
            for key in filter(is_of_a_sale, keys):
                sale, row = parse(self.site, key)
                if sale not in new and not entry["reset"]:
                    new[sale] = set(self.raw_rows.get(sale, ()))
                change(new[sale], row)
        before = {sale: self.facts(sale) for sale, rows in new.items() if rows != self.raw_rows.get(sale, set())}
        self.raw_rows.update(new)
        self.rows.update({sale: merged(rows)[0] for sale, rows in new.items()})
        came = [(sale, fact) for sale, facts in before.items() for fact in self.facts(sale) - facts]
        return came, [(sale, fact) for sale, facts in before.items() for fact in facts - self.facts(sale)], before.keys()

    def may_show(self, act):
        """A gateway's own stream may have shown a first try that was never answered, and then died with its disk."""
        is_own_stream = self.who == act.who and self.history.clients[act.who]["kind"] == "gateway"
        return act.fate != "void" or (is_own_stream and act.lost_at < act.answered_at)

    def judge(self, came, changed, where):
        came, seats = set(came), []
        for sale in changed:
            facts, acts = self.facts(sale), [act for act in self.history.by_sale[sale] if self.may_show(act)]
            whole = {(book, fact) for fact in facts for book in BOOKS_WITH[fact.partition("/")[0]]}
            is_whole = whole == self.rows[sale] and (self.is_decoded or merged(self.raw_rows[sale])[1])
            self.expect("a sale is in all four books or none", is_whole, where, sale, self.raw_rows[sale])
            named = {act.own_fact for act in acts}
            told = {"add/?" if fact.startswith("add/") and fact not in named else fact for fact in facts}
            shown = [act for act in acts if act.facts <= told]
            self.expect("only whole groups that were asked for, and none that was refused", told == set().union(*(act.facts for act in shown)), where, sale, facts)
            self.expect("nothing before the line that it is about", set(map(subject, facts)) <= facts, where, sale, facts)
            for act in shown:
                if (sale, act.own_fact) in came:
                    lacking = [(other, fact) for other, fact in self.causes.get(act, ()) if not self.has(other, fact)]
                    self.expect("nothing before what its device had seen", not lacking, where, act, lacking)
            seats += self.note_seats(sale, acts, facts)
        for seat in seats:
            self.expect("no view shows a resale without the refund", len(self.seats[seat]) <= 1, where, seat, self.seats[seat])

    def note_seats(self, sale, acts, facts):
        for act in acts:
            for line, offer in zip(act.line_ids, act.offers):
                for label in offer.get("seats", []):
                    seat, is_valid = (offer["scope"], offer["item"], label), act.own_fact in facts and f"end/{line}" not in facts
                    (self.seats[seat].add if is_valid else self.seats[seat].discard)((sale, line))
                    yield seat
