"""What the clients do. All of them pick on the same few recent sales and the same scarce stock, so races are common."""

import collections
import itertools
import random
import time

from ..rig.threads import spawn
from .clients import bulk_value
from .history import BULK_ROWS, DAY, SEATS, STOCK
from .views import people

SEASON_S = 15


def catalog(seasons):
    """Fresh stock comes on sale each season. `last` is never refunded, which leaves "sold out" no excuse."""
    items = [{"item": f"{kind}-{season}", "count": STOCK[kind]} for kind in ("count", "last") for season in range(seasons)]
    items += [{"item": f"seats-{season}", "seats": [SEATS]} for season in range(seasons)]
    return items + [{"item": "plenty-0", "count": STOCK["plenty"]}]


class Workload:
    def __init__(self, seed, seasons):
        self.draw, self.numbers, self.seasons, self.began = random.Random(seed), itertools.count(1), seasons, time.time()
        self.recent = {site: collections.deque(maxlen=40) for site in ("east", "west")}
        self.posts, self.bulk_count, self.lines = collections.defaultdict(list), 0, {}

    def offer(self, home):
        kind = self.draw.choice(["count", "last", "seats", "plenty"])
        season = 0 if kind == "plenty" else min(int((time.time() - self.began) / SEASON_S), self.seasons - 1)
        want = {"seats": [self.draw.choice(SEATS)]} if kind == "seats" else {"count": self.draw.choice([1, 1, 2, 3])}
        return {"scope": self.draw.choice([home, home, "tour"]), "item": f"{kind}-{season}", "price": next(self.numbers), "admits": True, **want}

    def sale(self, client, offers=None):
        offers = offers or list({offer["item"]: offer for offer in (self.offer(client.home) for _ in range(self.draw.choice([1, 1, 2])))}.values())
        return {"sale": f"{client.home}/{DAY}/{client.name}/{next(self.numbers)}", "lines": offers, "wait_ms": self.draw.choice([0, 300, 1000])}

    def remember(self, answer):
        """Under its whole name, as on the customer's barcode."""
        if answer and answer.get("outcome") == "confirmed":
            sale = answer["sale"]
            lines = [line["line"] for line in answer["lines"] if not line["item"].startswith("last")]
            self.lines |= {(sale, line["line"]): line for line in answer["lines"]}
            self.recent[sale.partition("/")[0]].append((sale, lines))

    def upgrade(self, client, sale, line):
        """Of a whole line, for as many people or more. Half of those that can also name the line's places."""
        old, to = self.lines[sale, line], self.offer(client.home)
        if "count" in to:
            to["count"] = max(to["count"], old["count"])
        elif old["count"] > 1:
            return self.upgrade(client, sale, line)
        may_name_places = "places" in old and client.kind not in ("python", "kotlin")
        places = {"places": sorted(people(old["places"]))} if may_name_places and self.draw.random() < 0.5 else {}
        return client.call("upgrade", sale=sale, line=line, to=to, wait_ms=300, **places)

    def pick(self, client, may_be_foreign=True):
        """A recent sale, and some of its lines."""
        site = self.draw.choice(list(self.recent)) if may_be_foreign and self.draw.random() < 0.2 else client.home
        sale, lines = self.draw.choice(list(self.recent[site]) or [(None, [])])
        return sale, lines and self.draw.sample(lines, self.draw.randint(1, len(lines)))

    def work(self, client, until):
        while time.time() < until:
            if client.link:
                (self.shop if client.kind == "gateway" else self.trade)(client, until)
            rest_until = time.time() + self.draw.expovariate(3)
            time.sleep(0.001)
            while time.time() < rest_until and not (client.is_hurried and client.link):
                time.sleep(0.01)

    def trade(self, client, _):
        [op] = self.draw.choices(["sell", "refund", "upgrade", "note", "scan", "hold"], [50, 10, 12, 4, 100 if client.is_gate else 4, 2])
        sale, lines = self.pick(client, may_be_foreign=op != "scan")
        if op == "sell":
            self.remember(client.call(op, **self.sale(client), pending=self.draw.random() < 0.1))
        elif op == "refund" and lines:
            client.call(op, sale=sale, lines=lines)
        elif op == "upgrade" and lines:
            self.remember(self.upgrade(client, sale, lines[0]))
        elif op == "note" and sale:
            # Staff type a name without its stamp, and that too must work on a device that never saw the sale.
            number = next(self.numbers)
            client.call(op, sale=sale.partition("~")[0] if number % 4 else sale, text="note", note=str(number))
        elif op == "scan" and sale:
            client.call(op, sale=sale, scan=str(next(self.numbers)))
        elif op == "hold":
            offer = self.offer(client.home)
            if "count" in offer:
                client.call(op, scope=offer["scope"], item=offer["item"], count=3, wait_ms=300)

    def shop(self, gateway, until):
        """Retries as docs/gateway.md says. A key that was only ever 202 is not repeated on another disk."""
        [action] = self.draw.choices(["sell", "refund", "repeat", "misuse"], [10, 5, 5, 1])
        known = [post for post, status, disk in self.posts[gateway][-100:] if status == 200 or disk == gateway.disk_count]
        sale, lines = self.pick(gateway)
        if action == "repeat" and known:
            return gateway.post(*self.draw.choice(known))
        if action == "misuse" and (safe := [post for post, status, _ in self.posts[gateway][-100:] if status == 200]):
            return gateway.post(self.draw.choice(safe)[0], "sell", self.sale(gateway), what="misuse")
        op, body = ("refund", {"sale": sale, "lines": lines}) if action == "refund" and lines else ("sell", self.sale(gateway))
        post = (f"key-{next(self.numbers)}", op, body)
        for _ in range(20):
            disk, twin = gateway.disk_count, self.draw.random() < 0.3 and spawn(gateway.post, *post)
            status, answer = gateway.post(*post)
            if twin:
                twin.join()
            if status not in (None, 429, 500, 503) or time.time() > until:
                break
            time.sleep(0.2)
        if status in (200, 202):
            self.posts[gateway].append((post, status, disk))
            self.remember(answer)

    def add_bulk(self, writer):
        """One writer goes round `BULK_ROWS` rows, so every true state is a run of consecutive numbers."""
        self.bulk_count += 1
        edit = {"scope": "tour", "set": f"bulk/{self.bulk_count % BULK_ROWS}", "value": bulk_value(self.bulk_count)}
        assert writer.call("commit", edits=[edit])

    def buy_out(self, client, scope, item):
        """Buys all that is left of an item."""
        def buy(**want):
            offer = {"scope": scope, "item": item["item"], "price": next(self.numbers), "admits": True, **want}
            return (client.call("sell", **self.sale(client, [offer]) | {"wait_ms": 1000}) or {}).get("outcome") == "confirmed"

        for seat in SEATS if "seats" in item else []:
            buy(seats=[seat])
        while "count" in item and buy(count=1):
            pass
