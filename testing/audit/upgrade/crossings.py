"""Transfers that cross refunds and other transfers, as a gate and a till of each release see them."""

import itertools
import socket

from ..rig.hardware import DeviceFiles
from ..rig.processes import JsonLines
from .box_office import DAY

# Each sale has places 1 and 2. A case has what a desk does offline, what a till of some release does meanwhile, and
# then who holds each place. A step with a name is a transfer to that person, and one without is a refund.
CASES = [
    ([("Bo", [1, 2])], "old", [(None, [1, 2])], {}),
    ([("Bo", [1, 2]), ("Cy", [1, 2])], "old", [(None, [2])], {1: "Cy"}),
    ([(None, [1])], "new", [("Bo", [1, 2])], {2: "Bo"}),
    ([("Bo", [2])], "new", [("Cy", [1, 2]), ("Al", [2])], {1: "Cy", 2: "Bo"}),
    ([("Cy", [1]), (None, [1])], "new", [("Bo", [1])], {2: "buyer"}),
]


def sync(*devices):
    for every_host, device in itertools.product((False, True), devices):
        assert device.call("sync", timeout_ms=120_000, every_host=every_host) is not None


def carry_out(device, sale, steps):
    """Returns the new codes, by holder."""
    codes = {}
    for holder, places in steps:
        if holder:
            codes[holder] = device.call("transfer", sale=sale, places=places, to={"name": holder}, new_line=holder, codes=True)["codes"]
        else:
            assert device.call("refund", sale=sale, places=places)
    return codes


def reopen(office, device, name, *flags):
    device.kill()
    given = office.cluster.given
    files = DeviceFiles(given.folder / name, None)
    command = [given.binary, "device", "--json", "--data", files.data, "--witness", files.witness, *flags]
    office.cluster.clients.append(JsonLines(command, given.folder / f"{name}.log", lambda direction, line: None))
    return office.cluster.clients[-1]


def check_crossings(office, binaries):
    tills = {release: office.tills[f"{release}-till0"] for release in binaries}
    sales = [office.sell("new-till0", count=2, codes=True) for _ in CASES]
    desk = office.open(binaries["new"], "desk", {})
    assert desk.call("watch_orders", day=DAY) is not None
    sync(*tills.values(), desk)

    with socket.socket() as deaf_proxy:
        deaf_proxy.bind(("127.0.0.1", 0))
        desk = reopen(office, desk, "desk", "--proxy", f"socks5://127.0.0.1:{deaf_proxy.getsockname()[1]}")
        codes = [
            {"buyer": sale["codes"]} | carry_out(desk, sale["sale"], offline) | carry_out(tills[release], sale["sale"], online)
            for sale, (offline, release, online, _) in zip(sales, CASES, strict=True)
        ]
    # The first gates get the two sides in different cuts. The late one gets both in one pass, and reads orders detached.
    sync(*tills.values(), *office.gates.values())
    sync(reopen(office, desk, "desk"))
    gates = office.gates | {"late": office.open(binaries["old"], "late-gate", {})}
    assert gates["late"].call("watch_gate", day=DAY) is not None
    sync(*gates.values())

    for (name, gate), (by_holder, (*_, holders)) in itertools.product(gates.items(), zip(codes, CASES, strict=True)):
        for holder, code in ((holder, code) for holder, theirs in by_holder.items() for code in theirs):
            expected = ("admitted", "duplicate") if holders.get(code["place"]) == holder else ("void",)
            scan = gate.call("scan", code=code["code"], day=DAY)
            office.verdict.expect("losers_are_void", scan and scan["verdict"] in expected, name, holder, expected, scan)
    for sale, (*_, holders) in zip(sales, CASES, strict=True):
        paid = (gates["late"].call("refund", sale=sale["sale"]) or {}).get("total", 0)
        office.verdict.expect("losers_are_void", paid == 5 * len(holders), sale["sale"], paid)
