"""Judges a record of archiving and erasing. No till loses its disk, so the tills' own takings are the cash."""

import collections

from ..box_office.judge import Judge, read

__all__ = ["judge", "read"]
# Two tills that are out of contact may both refund one sale, and a server that was replaced may not be shut out yet.
HONEST_ALARMS = {"ended_twice", "removed_server"}


def judge(record):
    calls = Judge(record)
    verdict, notes, of_op = calls.verdict, calls.notes, calls.of_op
    [books], [search], [alarms], [stock] = notes["orders"], notes["searched"], notes["alarms"], of_op["stock"]
    orders, copies = {order["sale"]: order for order in books["orders"]}, collections.Counter(order["sale"] for order in books["orders"])
    erased, refunded = ({call.request["sale"] for call in of_op[op] if call.has_succeeded} for op in ("erase", "refund"))
    may_be_erased, may_be_refunded = ({call.request["sale"] for call in of_op[op] if call.may_have_happened} for op in ("erase", "refund"))

    for call in (call for call in of_op["sell"] if call.ok.get("outcome") == "confirmed"):
        sale = call.ok["sale"]
        verdict.expect("a sale is in the books or in one archive", copies[sale] == 1, sale, copies[sale])
        customer = orders.get(sale, {}).get("customer")
        if sale not in may_be_erased:
            verdict.expect("nobody else is erased", customer == call.request["customer"], sale, customer)
        elif sale in erased and call.request["gate_day"] == "sat":
            verdict.expect("an erased customer is not in the books", customer == {}, sale, customer)
    verdict.expect("no process's files have an erased name", search["names"] and not search["files"], search)

    [site], tills = ([call.ok["total"] for call in of_op["takings"] if ("site" in call.request) == is_site] for is_site in (True, False))
    verdict.expect("the site's takings are its tills' cash", books["files"] and site == sum(tills), site, tills)
    sold = stock.ok["items"][0]["sold"]
    verdict.expect("stock counts archived sales", len(refunded) <= len(orders) - sold <= len(may_be_refunded),
                   sold, len(orders), len(refunded))
    for event in notes["streamed"]:
        verdict.expect("the stream shows no sale as deleted or lost", set(event["states"].values()) <= {"confirmed"}, event)
    verdict.expect("no alarm", set(alarms["kinds"]) <= HONEST_ALARMS and not alarms["counted"], alarms)
    verdict.counts.update(archives=books["files"], killed=len(notes["archive killed"]), erased=len(erased), refunded=len(refunded))
    return verdict
