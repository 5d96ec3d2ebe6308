"""No SELECT ends the till, outgrows its limits or outlives its end, and each keeps its place among the requests."""

import subprocess
from pathlib import Path

from cases.rig import BEER, CONTROL, Cluster, Device, expect, result
from pytest import mark


def peak_mib(device: Device) -> int:
    status = Path(f"/proc/{device.process.pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) >> 10


@mark.fixed("native-6")
def test_no_select_crashes_the_till() -> None:
    """Each step is within SQLite's limit on depth, and the whole is within 64 KiB."""
    till, terms = Cluster().device("till"), "+1" * (1 if CONTROL else 900)
    steps = [f"s{number + 1} AS (SELECT x{terms} x FROM s{number})" for number in range(33)]
    query = f"WITH s0 AS (SELECT 1 x), {', '.join(steps)} SELECT x FROM s33"
    assert len(query) < 64 << 10
    till.answer(till.send("sql", sql=query), 60)
    expect(not till.lines.is_dead, f"the process has ended: {Path('till.log').read_text()[-200:]}")
    expect(result(till.offer(1, BEER)) == "confirmed", "the till does not sell")


@mark.fixed("native-10")
def test_a_query_that_was_stopped_does_not_keep_the_device_from_closing() -> None:
    till, length = Cluster().device("till"), 80 if CONTROL else 8_000_000
    search = "SELECT instr(printf('%.*c', ?1, 'a'), printf('%.*c', ?1 / 2, 'a') || 'b')"
    till.attempt("sql", sql=search, params=[length], timeout_ms=1000)
    assert till.process.stdin
    till.process.stdin.close()
    try:
        till.process.wait(50)
    except subprocess.TimeoutExpired:
        expect(False, "50 s after the query was stopped and the input closed, the device still runs it and has its folder locked")


@mark.fixed("native-10")
def test_a_query_is_refused_before_it_takes_far_more_than_its_memory() -> None:
    till = Cluster().device("till")
    columns = [f"printf('%.*c', ?1, '{number % 10}') AS c{number}" for number in range(70)]
    till.attempt("sql", sql=f"SELECT {', '.join(columns)}", params=[16 if CONTROL else 16_000_000])
    expect(peak_mib(till) < 700, f"a query that may have 256 MiB and an answer of 64 took the till to {peak_mib(till)} MiB")


@mark.fixed("native-11")
def test_a_query_has_its_own_memory_whatever_others_run() -> None:
    """Each groups about 130 MiB."""
    van = Cluster().device("member")
    rows = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 120000)"
    query = {"op": "sql", "sql": f"{rows} SELECT count(*) FROM (SELECT i || printf('%.1000c', 'a') AS text FROM n GROUP BY text)"}
    assert van.pipeline([query])[0]["rows"] == [[120_000]]
    answers = [answer for _ in range(5) for answer in van.pipeline([query] * (1 if CONTROL else 4))]
    refusals = [answer["error"] for answer in answers if answer.get("error", {}).get("code") == "bad_request"]
    expect(not refusals, f"a query that fits is refused {len(refusals)} times in {len(answers)}: {refusals[:1]}")


@mark.fixed("native-12")
def test_a_page_of_orders_is_read_before_a_later_refund() -> None:
    desk = Cluster().device("supervisor")
    desk.ask("declare_books", days=["fri"])
    desk.offline()
    for id in range(30):
        sale = f"north/fri/main/s{id:02}"
        requests = [
            {"op": "sell", "sale": sale, "lines": [BEER]},
            {"op": "orders", "id_prefix": f"s{id:02}"},
            {"op": "refund", "sale": sale},
        ]
        _, page, refund = [desk.pipeline([it])[0] for it in requests] if CONTROL else desk.pipeline(requests)
        assert "group" in refund, refund
        worths = [order["worth"] for order in page["orders"]]
        expect(worths == [BEER["price"]], f"the page has a refund that was asked for after it: the sale is worth {worths}")


@mark.fixed("native-12")
def test_status_knows_of_the_refund_before_it() -> None:
    cluster = Cluster(is_proxied=True)
    desk = cluster.device("supervisor")
    desk.ask("watch_orders", day="fri", events=False)
    sale = desk.sell(1, BEER)["sale"]
    desk.sync()
    cluster.network.delay_s["supervisor"] = 0.2
    requests = [{"op": "refund", "sale": sale}, {"op": "status"}]
    refund, status = [desk.pipeline([it])[0] for it in requests] if CONTROL else desk.pipeline(requests)
    is_received = desk.has_receipt(refund["group"])
    expect(is_received or not status["synced"], f"the refund has no receipt, and the status that followed it is {status}")


@mark.fixed("latch-1")
@mark.parametrize("way", ["edits", "spend", "void"])
def test_no_sale_waits_for_queries_by_way_of_other_requests(way: str) -> None:
    """If each change waited for the endless query before it, the first query would time out before the sale."""
    cluster = Cluster()
    cluster.office(cap=5)
    till = cluster.device("operator", "till")
    till.hold("cap", count=5)
    last, edits = till.offline().sell("last", BEER)["sale"], [{"set": "basket/1", "value": "paid"}]
    endless = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n"
    queries = []
    for _ in range(12):
        queries.append(till.send("sql", sql=endless, timeout_ms=10_000))
        if not CONTROL:
            till.send("void", sale=last) if way == "void" else till.send("commit", edits=edits)
    if way == "spend":
        sold = till.attempt("spend", needs=[{"item": "cap", "count": 1}], edits=edits)
    else:
        sold = till.offer(1, BEER, edits=edits if way == "edits" else [])
    assert result(sold) == "confirmed", sold
    expect(queries[0] not in till.lines.answers, "the sale has waited for longer than a query may run")
