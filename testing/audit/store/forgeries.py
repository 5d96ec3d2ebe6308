"""Ways to falsify a record of the store, and the rules that each must break."""


def answers(runs, phase):
    """Each request of a phase that succeeded, with its whole answer."""
    for lines in runs:
        requests = {line["id"]: line for _, direction, line in lines if direction == "sent"}
        if lines[0][2]["phase"] == phase:
            yield from ((requests[line["id"]], line) for _, _, line in lines if "ok" in line)


def late_reads(runs):
    """The reads of the busiest run, from the middle on."""
    reads = [line["ok"]["rows"] for request, line in answers([max(runs, key=len)], "load") if request["op"] == "read"]
    return reads[len(reads) // 2:]


def late_row(runs, prefix):
    return next(row for rows in late_reads(runs) for row in rows if row["key"].startswith(prefix))


def confirmed(runs):
    return [line["ok"] for _, line in answers(runs, "load") if line["ok"].get("outcome") == "confirmed"]


def miscount(runs):
    late_row(runs, "a/counter")["count"] += 1


def lose_a_value(runs):
    for rows in late_reads(runs):
        rows[:] = [row for row in rows if "register" not in row["key"]]


def revive_a_value(runs):
    first, last = late_reads(runs)[0], late_reads(runs)[-1]
    last[:] = [row for row in last if "register" not in row["key"]] + [row for row in first if "register" in row["key"]]


def revive_members(runs):
    for rows in late_reads(runs):
        rows += [{"scope": "tour", "key": "a/set", "member": str(member)} for member in range(8)]


def show_one_scope_late(runs):
    """Each scope is a state that was really shown, but the two don't belong together."""
    first, last = late_reads(runs)[0], late_reads(runs)[-1]
    last[:] = [row for row in last if row["scope"] != "tour"] + [row for row in first if row["scope"] == "tour"]


def go_back(runs):
    late_reads(runs)[-1][:] = late_reads(runs)[0]


def invent_a_group(runs):
    late_row(runs, "a/head")["value"] = "99999999"


def lose_a_run(runs):
    head = f"a/head/{max(runs, key=len)[0][2]['run']}"
    for _, line in answers(runs, "final"):
        line["ok"]["rows"] = [row for row in line["ok"].get("rows", []) if row["key"] != head]


def diverge(runs):
    [line["ok"]["rows"] for request, line in answers(runs, "final") if request["op"] == "read"][1].pop()


def sell_twice(runs):
    for sale in confirmed(runs):
        for spend in sale["spends"]:
            spend["units"][0][0] = 0


def oversell(runs):
    confirmed(runs)[0]["spends"][0]["units"][0][0] = 60


def revoke_sales(runs):
    for request, line in answers(runs, "final"):
        if request.get("prefixes") == ["sale/"]:
            line["ok"]["rows"] = []


def refuse_a_sale(runs):
    for sale in confirmed(runs):
        sale["outcome"] = "refused"


def refuse_an_edit(runs):
    line = next(line for request, line in answers(runs, "load") if request["op"] == "commit")
    line["error"] = line.pop("ok")


def keep_a_right(runs):
    holdings = next(line["ok"] for request, line in answers(runs, "load") if request["op"] == "holdings")
    holdings["rights"] = [{"scope": "tour", "item": "count-0", "units": [[0, 1]], "seats": []}]


FORGERIES = {
    miscount: {"counters_exact"},
    lose_a_value: {"registers_merge"},
    revive_a_value: {"registers_merge"},
    revive_members: {"sets_merge"},
    show_one_scope_late: {"whole_and_causal"},
    go_back: {"views_never_go_back", "read_your_writes"},
    invent_a_group: {"nothing_invented"},
    lose_a_run: {"received_survives", "shown_survives"},
    diverge: {"replicas_converge"},
    sell_twice: {"one_owner"},
    oversell: {"within_stock"},
    revoke_sales: {"never_revoked", "stock_adds_up"},
    refuse_a_sale: {"refusal_leaves_no_trace"},
    refuse_an_edit: {"never_refused"},
    keep_a_right: {"shift_leaves_no_right"},
}
