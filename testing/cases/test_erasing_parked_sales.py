"""`parked-and-erased`, with the timing that it needs."""

import secrets
import shutil
from pathlib import Path

from cases.rig import BEER, CONTROL, eventually, expect, until
from cases.test_meetings_of_rights import files_with
from cases.test_regions import three_regions
from pytest import mark

# It holds up whoever has just started a thread, as a busy machine may.
SLOWLY = ["strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=clone3", "-e", "inject=clone3:delay_exit=10000"]


@mark.fixed("oncall-7")
@mark.needs("strace")
def test_an_erased_buyer_leaves_restored_servers_that_do_not_host_the_site_of_the_parked_sale():
    cluster, till = three_regions()
    name = secrets.token_hex(16)
    cluster.kill(1, 2, 3)
    sale = till.sell(1, BEER, customer={"name": name})
    until(lambda: till.has_receipt(sale["group"]) and "tour" in cluster.leaders())
    till.kill()
    backup = cluster.backup()
    cluster.start(1, 2, 3)
    until(lambda: cluster.command("erase", sale["sale"]).worked, 1)
    cluster.kill()

    restored = Path("restored").resolve()
    for _ in range(8 if CONTROL else 1):
        shutil.rmtree(restored, ignore_errors=True)
        cluster.command("restore", backup, "--into", restored, under=[] if CONTROL else SLOWLY).must()
        # On a busy machine a plain restore can have the same timing.
        if all(int(path.parts[-3].removeprefix("data-")) <= 4 for path in files_with(name, restored)):
            break
    cluster.folder = restored
    for number in cluster.servers:
        cluster.add(number, disk=restored)
    cluster.wait_until_well()
    cluster.recovery("--accept-losing-edits")
    assert [order["customer"] for order in until(cluster.export, 1)] == [{}]

    eventually(lambda: not files_with(name, restored), 80, 1)
    left = sorted(path.parts[-3] for path in files_with(name, restored))
    expect(not left, f"the erased buyer stays in {left}")
