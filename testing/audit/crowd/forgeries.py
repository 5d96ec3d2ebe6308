"""Ways to falsify a record of the crowd, and the rule that each must break."""

from . import judge


def read(paths):
    """One watcher is enough, and is judged much sooner than all."""
    return [note for note in judge.read(paths) if note["who"] == "gate4" or not note["who"][4:].isdigit()]


def views(notes, source):
    """Those of a watcher of the whole list, from the middle of the record on."""
    found = [note for note in notes if note["what"] == "view" and note["source"] == source and note["who"] in ("gate4", "gateway")]
    return found[len(found) // 2:]


def largest_change(notes, source):
    return max((view for view in views(notes, source) if not view["reset"]), key=lambda view: len(view["rows"]))["rows"]


def spoil_a_row(notes, source="live east"):
    rows = largest_change(notes, source)
    rows |= {next(key for key, value in rows.items() if value and "head" not in key): "1:0"}


def spoil_one_in_the_stream(notes):
    spoil_a_row(notes, "stream")


def miss_removals(notes):
    for view in views(notes, "live east"):
        view["rows"] = {key: value for key, value in view["rows"].items() if value}


def show_a_catch_up_in_two_steps(notes):
    rows = largest_change(notes, "live east")
    index = next(index for index, note in enumerate(notes) if note.get("rows") is rows)
    notes.insert(index, notes[index] | {"rows": dict(list(rows.items())[::2])})


def show_late(notes, prefix):
    """Each part is a state that was really shown, but they don't belong together."""
    first, *_, last = views(notes, "read")
    last["rows"] = {key: value for view in (first, last) for key, value in view["rows"].items() if key.startswith(prefix) == (view is first)}


def show_one_scope_late(notes):
    show_late(notes, "gate/tour/")


def show_one_writer_late(notes):
    show_late(notes, "gate/east/w0/")


def go_back(notes):
    show_late(notes, "gate/")


def stall(notes):
    last = views(notes, "live east")[-1]
    notes[:] = [note for note in notes if note is not last]


def lose_a_row(notes):
    next(note for note in notes if note["who"] == "export")["rows"].popitem()


def invent_a_row(notes):
    views(notes, "read")[0]["rows"]["gate/east/nobody/1"] = "1:0"


FORGERIES = {
    spoil_a_row: {"one_whole_cut"},
    spoil_one_in_the_stream: {"one_whole_cut"},
    miss_removals: {"one_whole_cut"},
    show_a_catch_up_in_two_steps: {"one_whole_cut"},
    show_one_scope_late: {"whole_across_scopes"},
    show_one_writer_late: {"after_its_causes"},
    go_back: {"never_goes_back"},
    stall: {"ends_as_the_export"},
    lose_a_row: {"saved_survives"},
    invent_a_row: {"nothing_invented"},
}
