"""What one run of one device does.

Every group sets `a/head/<run>` to its own number, and adds a random amount to a counter, in each scope that it edits.
So any read of `a/` says which groups it holds, and the checker can work out what its other rows must be.
"""

import random
import time

from ..rig.processes import SCOPES

KEYS = 8
# Fresh stock comes on sale this often, and is small enough to run out each time.
SEASON_S, SEASONS = 20, 60
SEATS = [f"A{number}" for number in range(20)]
CATALOG = [{"item": f"count-{season}", "count": 60} for season in range(SEASONS)]
CATALOG += [{"item": f"seats-{season}", "seats": [SEATS[:10], SEATS[10:]]} for season in range(SEASONS)]


class Workload:
    def __init__(self, device, run, home, recent_sales):
        """`recent_sales` is shared by the devices of one host, so that they refund each other's sales."""
        self.device, self.run, self.home, self.recent_sales = device, run, home, recent_sales
        self.draw, self.number = random.Random(run), 0

    def watch(self, events):
        for scope in (self.home, "tour"):
            self.device.call("watch", scope=scope, prefix="a/", events=events)

    def read(self):
        return self.device.call("read", prefixes=[{"scope": scope, "prefix": "a/"} for scope in (self.home, "tour")])

    def step(self):
        """One action, between two reads that bound what it could see."""
        actions = {self.commit: 50, self.sell: 22, self.refund: 16, self.fetch: 8, self.defer: 2, self.hold: 2, self.end_shift: 1}
        self.number += 1
        self.draw.choices(list(actions), actions.values())[0]()
        self.read()

    @property
    def tag(self):
        return f"{self.run}:{self.number}"

    def edits(self):
        edits = []
        for scope in self.draw.sample(SCOPES, self.draw.choice([1, 1, 1, 2, 3])):
            key = int(KEYS * self.draw.random() ** 2)
            contested = self.draw.choice([
                {"set": f"a/register/{key}", "value": self.tag},
                {"remove": f"a/register/{key}"},
                {"insert": "a/set", "member": str(key)},
                {"discard": "a/set", "member": str(key)},
            ])
            amount = self.draw.choice([-1, 1]) * self.draw.randrange(1, 10**6)
            head = {"set": f"a/head/{self.run}", "value": str(self.number)}
            edits += [{"scope": scope, **edit} for edit in (head, {"add": f"a/counter/{key % 2}", "amount": amount}, contested)]
        return edits

    def need(self, scope):
        season = int(time.time() / SEASON_S) % SEASONS
        return {"scope": scope, **self.draw.choice([
            {"item": f"count-{season}", "count": 1},
            {"item": f"count-{season}", "count": self.draw.randint(1, 3)},
            {"item": f"seats-{season}", "seats": [self.draw.choice(SEATS)]},
            {"item": f"seats-{season}", "together": 2},
        ])}

    def spend(self, edits, **options):
        needs = [self.need(scope) for scope in self.draw.choice([[self.home], ["tour"], [self.home, "tour"]])]
        return self.device.call("spend", needs=needs, edits=[{"set": f"sale/{self.tag}", "value": "sold"}, *edits], **options)

    def commit(self):
        self.device.call("commit", edits=self.edits())

    def sell(self):
        sale = self.spend(self.edits(), wait_ms=self.draw.choice([0, 300, 1000]))
        if sale and sale["outcome"] == "confirmed":
            self.recent_sales.append((self.run, self.home, self.tag, [spend["token"] for spend in sale["spends"]]))

    def defer(self):
        # It may settle at any time, so it stays out of the run's numbered groups.
        self.spend([], wait_ms=0, pending=True)

    def hold(self):
        self.device.call("hold", **self.need(self.draw.choice([self.home, "tour"])), wait_ms=300)

    def end_shift(self):
        """Hands back while a claim is still on its way. Pending sales go on claiming, so there must be none.

        Returns true if the shift's end was received.
        """
        if (self.device.call("status") or {}).get("pending") != 0:
            return False
        self.device.call("hold", **self.need(self.draw.choice([self.home, "tour"])), wait_ms=self.draw.choice([0, 1, 5]))
        has_ended = self.device.call("hand_back") is not None and self.device.call("sync", timeout_ms=1000) is not None
        return has_ended and self.device.call("holdings") is not None

    def refund(self):
        """Refunds a sale that this device has seen. Sales stay in the list, so many are refunded twice."""
        if not self.recent_sales:
            return
        run, home, tag, tokens = self.draw.choice(list(self.recent_sales))
        if run != self.run:
            found = self.device.call("fetch", scope=home, keys=[f"sale/{tag}"], timeout_ms=500)
            if not found or not found["rows"]:
                return
        self.device.call("commit", edits=self.edits(), give_back=tokens)

    def fetch(self):
        self.device.call("fetch", scope=self.draw.choice(SCOPES), prefixes=["a/"], timeout_ms=500)

    def settle(self):
        """Ends pending sales, gives up all rights, and uploads everything."""
        deadline = time.time() + 120
        self.device.call("sync", timeout_ms=120_000)
        while (self.device.call("status") or {}).get("pending") and time.time() < deadline:
            time.sleep(0.5)
        self.device.call("hand_back")
        self.device.call("sync", timeout_ms=120_000)

    def final_reads(self):
        self.device.call("sync", timeout_ms=120_000)
        self.device.call("status")
        self.read()
        for scope in SCOPES:
            self.device.call("fetch", scope=scope, prefixes=["a/"])
            self.device.call("fetch", scope=scope, prefixes=["sale/"])
        for scope in (self.home, "tour"):
            self.device.call("stock", scope=scope)
