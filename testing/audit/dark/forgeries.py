"""Ways to falsify a record of dark gates, and the rules that each must break."""


def answers(record, field):
    return [note["line"]["ok"] for note in record if note["what"] == "got" and field in note["line"].get("ok", {})]


def change_verdicts(record, old, new):
    for answer in answers(record, "hinted_by"):
        if answer["verdict"] == old and answer["hinted_by"]:
            answer.update(verdict=new, entered={"scan": "none", "gate": "nobody"})


def hear_of_no_entry(record):
    change_verdicts(record, "duplicate", "admitted")


def hear_of_no_refund(record):
    change_verdicts(record, "void", "admitted")


def hear_of_no_exit(record):
    change_verdicts(record, "admitted", "duplicate")


def blame_another_gate(record):
    change_verdicts(record, "duplicate", "duplicate")


def lose_a_scan(record):
    next(ticket for ticket in answers(record, "tickets")[0]["tickets"] if len(ticket["scans"]) > 3)["scans"].clear()


FORGERIES = {
    hear_of_no_entry: {"second_entry_is_refused"},
    hear_of_no_refund: {"void_code_is_refused"},
    hear_of_no_exit: {"honest_guest_gets_in"},
    blame_another_gate: {"refusal_has_a_reason"},
    lose_a_scan: {"every_scan_is_kept", "replicas_converge"},
}
