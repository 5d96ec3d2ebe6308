"""What tills, gates, the van and the offices do while the faults last."""

import collections
import random
import time
from collections.abc import Callable

from ..store.limits import GUEST_PREFIX
from .handhelds import NUMBERS, Staff
from .history import COUNT_MAX, CURRENCIES, DAY, SEATS, SITES, Json, expand, size
from .servers import PATIENCE_S, comes_true
from .sql_rules import OF_SALE

Act = Callable[[Staff], object]


class Trade:
    def __init__(self, seed: str) -> None:
        self.draw = random.Random(f"{seed}/trade")
        self.items: list[Json] = []
        self.tried_items: list[Json] = []
        self.may_change_stock = True
        self.creator: Staff | None = None  # If set, it creates the offices' items for them, and waits for each answer.
        self.receipts: list[Json] = []
        self.own_sales: dict[str, list[tuple[int, Json, Json]]] = collections.defaultdict(list)  # With the disk and the request.
        self.pending: list[str] = []
        self.codes: list[Json] = []
        self.stock_changes: list[tuple[str, Json]] = []
        # Traffic can hide a stall, so some runs have little.
        self.rest_s = self.draw.choice([0.05, 0.05, 0.05, 0.6])
        self.at_till: dict[Act, float] = {self.sell: 12, self.sell_unlimited: 1, self.refund: 4, self.post_notice: 3,
                                          self.correct: 1.5, self.retry_late: 0.5, self.query: 1.5}
        self.at_gate: dict[Act, float] = {self.scan: 8, self.scan_bad_code: 1, self.post_notice: 2}
        self.at_van: dict[Act, float] = {self.hold_a_while: 1}
        self.at_office: dict[Act, float] = {self.create_item: 1, self.create_again: 1, self.change_stock: 2, self.repeat_change: 3,
                                            self.abandon: 1, self.post_notice: 12}

    def work(self, staff: Staff, acts: dict[Act, float], until: float) -> None:
        while time.time() < until:
            with staff.counter:
                if staff.link:
                    self.draw.choices(list(acts), list(acts.values()))[0](staff)
            time.sleep(self.draw.expovariate(1 / self.rest_s))

    def tap(self, staff: Staff, op: str, **fields: object) -> Json:
        """Some requests are sent twice at once. One that a crash left unanswered is sent again, if the disk is the same."""
        lines = staff.link
        disk = staff.disk_count
        answers = staff.ask_at_once(2 if self.draw.random() < 0.1 else 1, op, **fields)
        has_crashed = lines and lines.is_dead and not any(answers)
        if has_crashed and comes_true(lambda: staff.link not in (None, lines), 3) and staff.disk_count == disk:
            return staff.ask(op, **fields)
        return max(answers, key=lambda answer: bool(answer.get("group")))

    def want(self, item: Json) -> Json:
        is_by_name = "seats" in item and self.draw.random() < 0.6
        amount = {"seats": [self.draw.choice(SEATS)]} if is_by_name else {"count": self.draw.randint(1, COUNT_MAX)}
        return {"scope": item["scope"], "item": item["item"], **amount}

    def on_sale(self, staff: Staff) -> list[Json]:
        """The first item, which is plentiful, and the newest few."""
        first, *others = (item for item in self.items if item["scope"] in (staff.home, "tour"))
        return [first, *others[-4:]]

    def payer(self) -> Json:
        return {"cashier": self.draw.choice(["kim", "lee"]), "tender": self.draw.choice(["cash", "card"])}

    def terms(self) -> Json:
        price = self.draw.randint(1, 999)
        terms: Json = {"price": price, "admits": True}
        if self.draw.random() < 0.25:
            terms["discount"] = self.draw.randrange(price)
        if self.draw.random() < 0.5:
            terms["tax_rate"] = self.draw.choice([5, 8.875, 20])
        return terms

    def tenders(self, due: int) -> Json:
        """One tender, or a part in vouchers and the rest in another."""
        last = self.draw.choice(["cash", "card"])
        if due < 2 or self.draw.random() < 0.7:
            return {"tender": last}
        return {"tenders": [{"tender": "voucher", "amount": self.draw.randrange(1, due)}, {"tender": last}]}

    def payment(self, lines: list[Json]) -> Json:
        due = sum((line["price"] - line.get("discount", 0)) * size(line) for line in lines)
        payment: Json = {"cashier": self.draw.choice(["kim", "lee"])}
        if self.draw.random() < 0.3:
            payment["discount"] = self.draw.randrange(due)
        if self.draw.random() < 0.2:
            payment["tip"] = self.draw.randint(1, 200)
        if self.draw.random() < 0.2:
            payment["currency"] = self.draw.choice(list(CURRENCIES.values()))
        return payment | self.tenders(due - payment.get("discount", 0))

    def sell(self, till: Staff) -> None:
        on_sale = self.on_sale(till)
        items = self.draw.sample(on_sale, min(len(on_sale), self.draw.choice([1, 1, 2])))
        lines = [self.want(item) | self.terms() for item in items]
        options = {"wait_ms": self.draw.choice([0, 10, 300, 1500]), "pending": self.draw.random() < 0.2, "codes": self.draw.random() < 0.3}
        request = {"sale": till.new_sale(), "lines": lines, **options, **self.payment(lines)}
        disk = till.disk_count
        answer = self.tap(till, "sell", **request)
        if answer.get("outcome") == "confirmed":
            self.own_sales[till.name].append((disk, request, answer))
            self.receipts.append(answer)
            self.codes += [{"sale": answer["sale"], "code": code["code"]} for code in answer.get("codes", [])]
        elif answer.get("outcome") == "pending":
            self.pending.append(answer["sale"])

    def sales_on_its_disk(self, till: Staff) -> list[tuple[Json, Json]]:
        return [(request, answer) for disk, request, answer in self.own_sales[till.name] if disk == till.disk_count]

    def retry_late(self, till: Staff) -> None:
        """The first try may be from before many restarts, a restore of the cluster or the loss of its region."""
        if sales := self.sales_on_its_disk(till):
            till.ask("sell", **self.draw.choice(sales)[0])

    def correct(self, till: Staff) -> None:
        """Now and then the sale is another till's."""
        answers = self.receipts if self.draw.random() < 0.1 else [answer for _, answer in self.sales_on_its_disk(till)]
        if answers:
            sold = self.draw.choice(answers[-5:])
            tip = {"tip": self.draw.randint(1, 200)} if self.draw.random() < 0.3 else {}
            self.tap(till, "correct", sale=sold["sale"], **self.tenders(sold["total"]), **tip)

    def query(self, till: Staff) -> None:
        """Asks the tables for one of the site's last sales, between two reads of the rows."""
        if sales := [receipt["sale"] for receipt in self.receipts[-20:] if receipt["sale"].startswith(till.home)]:
            sale = self.draw.choice(sales)
            lines = till.link
            before = till.ask("order", sale=sale)
            found = till.ask("sql", sql=OF_SALE, params=[sale], timeout_ms=20_000)
            after = till.ask("order", sale=sale)
            if before and found and after and till.link is lines:
                till.note("queried", before=before["order"], rows=found["rows"], after=after["order"])

    def sell_unlimited(self, till: Staff) -> Json:
        line = {"scope": till.home, "item": "tea", "count": 2, "price": 3, "unlimited": True}
        return till.ask("sell", sale=till.new_sale(), lines=[line], wait_ms=0, **self.payer())

    def refund(self, till: Staff) -> None:
        """All tills pick from the last few sales, so that refunds cross."""
        if self.receipts:
            receipt = self.draw.choice(self.receipts[-10:])
            line = self.draw.choice(receipt["lines"])
            part = {"places": [self.draw.choice(expand(line["places"]))]} if self.draw.random() < 0.6 else {}
            self.tap(till, "refund", sale=receipt["sale"], lines=[line["line"]], timeout_ms=1000, **part, **self.payer())

    def codes_for(self, site: str) -> list[Json]:
        return [code for code in self.codes[-200:] if code["sale"].startswith(site)][-15:]

    def scan(self, gate: Staff) -> None:
        """The gate first says what it knows of the ticket."""
        if codes := self.codes_for(gate.home):
            code = self.draw.choice(codes)
            gate.ask("ticket", sale=code["sale"])
            self.tap(gate, "scan", code=code["code"], day=DAY, scan=str(next(NUMBERS)), exit=self.draw.random() < 0.1)

    def scan_bad_code(self, gate: Staff) -> None:
        """A code of the other site, or of this one with a character changed or on the wrong day."""
        if codes := self.codes_for(self.draw.choice(SITES)):
            code = self.draw.choice(codes)
            text = code["code"]
            index = self.draw.randrange(10, len(text) - 10)
            altered = text[:index] + ("2" if text[index] == "7" else "7") + text[index + 1:]
            tries = [(altered, DAY), (text, "mon")] if code["sale"].startswith(gate.home) else [(text, DAY)]
            shown, day = self.draw.choice(tries)
            gate.ask("scan", code=shown, day=day, scan=str(next(NUMBERS)), exit=False)

    def post_notice(self, staff: Staff) -> None:
        """Two registers that all write with their wrong clocks, and a row that only this request writes."""
        value = f"{self.draw.randrange(100)}-{next(NUMBERS)}"
        staff.ask("read", keys=[{"scope": staff.home, "key": key} for key in ("board/latest", "board/greatest")])
        edits: list[Json] = [{"set": "board/latest", "value": value}, {"set": "board/greatest", "value": value, "greatest": True}]
        disk = staff.disk_count
        if staff.ask("commit", edits=[*edits, {"set": f"board/own/{value}", "value": value}]) and self.draw.random() < 0.2:
            found = staff.ask("fetch", scope=staff.home, keys=[f"board/own/{value}"], timeout_ms=300)
            if found and staff.disk_count == disk:
                staff.note("fetched its own", value=value, rows=found["rows"])

    def hold_a_while(self, van: Staff) -> None:
        want = self.want(self.draw.choice(self.on_sale(van)))
        holder = van.ask("holdings").get("holder")
        if van.ask("hold", **want, wait_ms=1000).get("outcome") == "held":
            time.sleep(self.draw.uniform(0.5, 4))
            if holdings := van.ask("holdings"):
                van.note("held a while", want=want, rights=holdings["rights"], is_same_holder=holdings["holder"] == holder)
        van.ask("hand_back")

    def create(self, office: Staff, item: Json, timeout_ms: int = 2000) -> bool:
        supply = {key: value for key, value in item.items() if key != "scope"}
        if self.creator:
            office = self.creator
            timeout_ms = PATIENCE_S * 1000
        return bool(office.ask("create_items", scope=item["scope"], items=[supply], timeout_ms=timeout_ms))

    def create_item(self, office: Staff) -> None:
        supply = {"seats": [SEATS]} if self.draw.random() < 0.3 else {"count": self.draw.choice([4, 15, 60])}
        item = {"scope": self.draw.choice([*SITES, "tour", "tour"]), "item": f"{GUEST_PREFIX}{next(NUMBERS)}", **supply}
        if self.may_change_stock:
            self.tried_items.append(item)
            if self.create(office, item):
                self.items.append(item)

    def create_again(self, office: Staff) -> None:
        if self.may_change_stock:
            self.create(office, self.draw.choice(self.items[-8:]))

    def change_stock(self, office: Staff) -> None:
        item = self.draw.choice([item for item in self.items if "count" in item][-5:])
        change = {"item": item["item"], "count": self.draw.choice([1, 5, 20])}
        op, fields = self.draw.choice([("withdraw", change), ("add_stock", {"items": [change]})])
        if self.may_change_stock:
            self.stock_changes.append((op, {"scope": item["scope"], "key": f"delivery-{next(NUMBERS)}", **fields}))
            self.repeat_change(office)

    def repeat_change(self, office: Staff) -> None:
        """Either office may send any change, and often gives up on it at once."""
        if self.stock_changes and self.may_change_stock:
            op, fields = self.draw.choice(self.stock_changes[-3:])
            office.ask(op, **fields, timeout_ms=self.draw.choice([3, 50, 2000]))

    def abandon(self, office: Staff) -> None:
        """The sale's till is alive, and may be confirming it just now."""
        if self.pending:
            office.ask("abandon", sale=self.pending[-1], timeout_ms=1000)
