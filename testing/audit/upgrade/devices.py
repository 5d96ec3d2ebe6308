"""The devices of `store`, on two releases. Each run of the phase `load` restarts them all, which is when apps are upgraded."""

import collections
import copy
import threading
import time

from ..rig.threads import together
from ..store import devices as store

UPGRADE_FLAG, UPGRADE_ALL_FLAG = "upgrade-apps", "upgrade-all-apps"


class App(store.Handheld):
    """Of every three, one keeps the old release while that is served, one is upgraded on the way, and one has only ever had the new."""

    def __init__(self, given, number, recent_sales):
        given = copy.copy(given)
        if not [(given.folder / UPGRADE_ALL_FLAG).exists(), (given.folder / UPGRADE_FLAG).exists(), True][number % 3]:
            given.binary = given.old_binary
        super().__init__(given, number, recent_sales)


class Straggler(App):
    """Loses its network in its first run and trades on. It comes back with all that only when the cluster settles."""

    def live(self, until):
        if self.given.phase != "load":
            super().live(until)
        elif not self.runs():
            self.given.fault_gap_s = 0
            super().live(until)

    def work(self, until):
        if self.given.phase == "load":
            self.workload.watch(self.has_live_query)
            for _ in range(5):
                self.workload.hold()
            threading.Timer((until - time.time()) / 2, lambda: self.device.call("set_offline", offline=True)).start()
        super().work(until)


def add_options(parser):
    store.add_options(parser)
    parser.add_argument("--old-binary", required=True)


def drive(given):
    if given.phase == "stock":
        given.binary = given.old_binary
        return store.create_stock(given)
    until = time.time() + given.seconds if given.phase == "load" else 0
    recent_sales = collections.deque(maxlen=30)
    kinds = [Straggler] * 2 + [App] * given.devices
    together([(kind(given, number, recent_sales).live, until) for number, kind in enumerate(kinds)])
