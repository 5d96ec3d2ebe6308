"""Ways to falsify a record of the tills that lose power, and the rules that each must break."""

from .judge import exchanges


def answers(runs, kind, phase, op):
    """The answers to one `op`, in the order of their runs."""
    chosen = (lines for lines in runs if lines[0][2]["name"].startswith(kind) and lines[0][2]["phase"] == phase)
    pairs = (pair for lines in sorted(chosen, key=lambda lines: lines[0][0]) for pair in exchanges(lines))
    return [line["ok"] for request, line in pairs if request and request["op"] == op and line and "ok" in line]


def lose_a_save(runs):
    next(row for row in answers(runs, "till", "settle", "read")[0]["rows"] if "count" in row)["count"] -= 2  # The last may never have been answered.


def damage_a_row(runs):
    answers(runs, "gate", "final", "read")[0]["rows"][0]["value"] += 1


def take_a_cut_for_a_restore(runs):
    events = (line for lines in runs if lines[0][2]["number"] for _, _, line in lines)
    next(line for line in events if line.get("event") == "ready")["restored"] = True


def lose_rights(runs):
    answers(runs, "till", "settle", "holdings")[0]["rights"] = []


def revive_rights(runs):
    answers(runs, "till", "settle", "holdings")[0]["rights"] = next(ok["rights"] for ok in answers(runs, "till", "load", "holdings") if ok["rights"])


def sell_twice(runs):
    first, *_, last = (ok for ok in answers(runs, "till", "load", "spend") if "spends" in ok)
    last["spends"] = first["spends"]


def revoke_a_sale(runs):
    answers(runs, "operator", "final", "fetch")[-1]["rows"].pop()


def lose_what_was_received(runs):
    answers(runs, "operator", "final", "fetch")[0]["rows"] = []


def leak_a_unit(runs):
    answers(runs, "operator", "final", "stock")[0]["items"][0]["held"] = 1


FORGERIES = {
    lose_a_save: {"saved_survives"},
    damage_a_row: {"whole_and_undamaged"},
    take_a_cut_for_a_restore: {"cut_is_no_restore"},
    lose_rights: {"rights_survive"},
    revive_rights: {"sold_is_not_held"},
    sell_twice: {"one_owner"},
    revoke_a_sale: {"never_revoked"},
    lose_what_was_received: {"received_survives", "saved_arrives", "shown_survives", "replicas_converge"},
    leak_a_unit: {"stock_adds_up"},
}
