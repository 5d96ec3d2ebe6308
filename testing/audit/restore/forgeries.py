"""Ways to falsify a record of restores, and the rules that each must break."""

from ..chaos.forgeries import notes
from ..chaos.history import Json


def after(record: list[Json], what: str) -> list[Json]:
    return record[record.index(notes(record, what)[0]):]


def hide(record: list[Json], deeds: set[str], scope: str = "") -> None:
    for view in notes(record, "view"):
        view["added"] = [part for part in view["added"] if not (part.startswith(scope) and part.split(":")[1] in deeds)]


def saved(record: list[Json], kind: str) -> set[str]:
    return {entry["deed"] for entry in notes(record, "saved") if entry["deed"].startswith(kind)}


def take_back(record: list[Json], since: str, author: str) -> None:
    """The next view of a desk loses the last mark of `author` that it had shown."""
    later = after(record, since)
    marks = {f"tour:{deed}" for deed in saved([it for it in record if it["who"] == author], "mark")}
    shown = [part for view in notes(record[:-len(later)], "view") if view["who"] == "till1" for part in view["added"] if part in marks]
    next(view for view in notes(later, "view") if view["who"] == "till1")["gone"].append(shown[-1])


def go_back_while_a_till_is_away(record: list[Json]) -> None:
    take_back(record, "restoring", notes(record, "roll")[0]["away"][0])


def lose_what_the_flag_did_not_name(record: list[Json]) -> None:
    take_back(record, "accepted", "till2")


def name_nobody(record: list[Json]) -> None:
    notes(record, "accepting")[0]["missing"] = []


def show_refunds_without_sales(record: list[Json]) -> None:
    hide(record, saved(record, "sale"))


def show_resales_without_refunds(record: list[Json]) -> None:
    hide(record, saved(record, "refund"))


def show_half_groups(record: list[Json]) -> None:
    hide(after(record, "accepted"), saved(record, "mark"), "tour")


def end_too_soon(record: list[Json]) -> None:
    notes(record, "roll")[0].update(stage="whole", missing=[])


def swap_the_alarms(record: list[Json]) -> None:
    whole, lossy = notes(record, "alarms")[:2]
    whole["alarms"], lossy["alarms"] = lossy["alarms"], whole["alarms"]
    lossy["alarms"].append({"kind": "recovering"})


def invent_and_crash(record: list[Json]) -> None:
    notes(record, "view")[-1]["added"].append("tour:mark0")
    record.append({"what": "exit"})


FORGERIES = {
    go_back_while_a_till_is_away: {"a view never goes back"},
    lose_what_the_flag_did_not_name: {"a view never goes back", "all that was saved or shown comes back"},
    name_nobody: {"a view never goes back", "all that was saved or shown comes back", "the flag gives up what the operator was shown"},
    show_refunds_without_sales: {"nothing shows before its causes"},
    show_resales_without_refunds: {"no seat has two valid tickets"},
    show_half_groups: {"a group shows whole"},
    end_too_soon: {"a recovery names just the tills that are away or put back", "it ends just when nothing is missing"},
    swap_the_alarms: {"no alarm but of what was given up", "an alarm names each till whose edits are lost, and no other"},
    invent_and_crash: {"nothing is invented", "no till stops by itself"},
}
