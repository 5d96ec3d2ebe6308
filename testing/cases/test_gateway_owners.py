"""Each key has one gateway, although a revoked gateway still runs, or a copy of one does."""

import contextlib
import copy
import json
import shutil
import subprocess
import time
from pathlib import Path

from cases.rig import CONTROL, ENTRY, NEW, Cluster, Gateway, eventually, expect, spawn, until
from cases.rig.gateway import receive
from pytest import mark

ANSWERED = (200, 202)


def sale_of(id: object) -> dict[str, object]:
    return {"sale": f"north/fri/web/{id}", "lines": [ENTRY], "tender": "card"}


@mark.fixed("money-1")
def test_a_revoked_gateway_that_still_runs_pays_no_refund_that_its_replacement_has_paid() -> None:
    cluster = Cluster()
    old = cluster.gateway()
    sale = old.sell(1, ENTRY, tender="card")["sale"]
    if not CONTROL:
        listed = [json.loads(text) for text in cluster.must("cluster", "devices", "--json").splitlines() if text.startswith("{")]
        cluster.must("cluster", "revoke", *(it["device"] for it in listed if it["name"] == "web"))
        until(lambda: old.process.poll() is not None or not old.is_ready())
    new = Gateway(cluster.address(201), cluster.token("web", "gateway"), NEW, "new")

    refund = {"sale": sale, "tender": "card"}
    first = until(lambda: (answer := new.call("/v1/refunds", refund, "refund-1"))[0] == 200 and answer[1])
    try:
        status, again = old.call("/v1/refunds", refund, "refund-1", limit_s=20)
    except OSError:
        return
    expect(
        status not in ANSWERED or again == first,
        f"one key paid 4500 back as {first['group']}, and with a {status} from the revoked gateway as {again.get('group')}",
    )


@mark.fixed("money-2")
def test_a_gateway_and_a_copy_of_its_folder_give_one_key_one_answer() -> None:
    cluster = Cluster(is_proxied=True)
    original = cluster.gateway()
    original.sell("first", ENTRY)
    original.stop()
    if not CONTROL:
        shutil.copytree(original.folder, "twin")
    original.start(*cluster.network.proxy("web"))

    # It is not started by the rig, since it may rightly refuse to serve.
    twin = copy.copy(original)
    twin.folder, twin.address = Path("twin").resolve(), cluster.address(201)
    options = [*cluster.network.proxy("twin"), *(["--token", cluster.token("web", "gateway")] if CONTROL else [])]
    tokens = ["--bearer-tokens", original.folder / "bearer-tokens"]
    spawn(NEW, "gateway", "--data", twin.folder, "--listen", twin.address, *tokens, *options, stdout=subprocess.DEVNULL)
    if not eventually(twin.is_ready, 60):
        return
    sold = {}
    # The original may rightly have stopped.
    with contextlib.suppress(OSError):
        original.call("/v1/sales", sale_of("second"))
        time.sleep(2)  # It has long enough to hear of its twin.
        cluster.network.delay_s |= {"web": 0.05, "twin": 0.05}
        for key in map(str, range(5)):
            answers = [receive(sent) for sent in [gateway.send("/v1/sales", sale_of(key), key) for gateway in (original, twin)]]
            sold[key] = {answer["sale"] for status, answer in answers if status in ANSWERED}
    twice = [key for key, sales in sold.items() if len(sales) > 1]
    expect(not twice, f"{len(twice)} of 5 keys have each made two sales, such as {sold[twice[0]] if twice else ''}")
