"""Steps that archive, erase and forget."""

from collections import Counter

from .books import Sale
from .changing import pay_back, valid_places, visible_sales
from .faults import gather, go_offline
from .selling import cancel, confirm
from .venue import PEOPLE, Till, Venue, error_of, require, same


def refund_too_late(venue: Venue, till: Till, sale: Sale) -> None:
    """Makes a refund that stays on the till while the sale is archived."""
    go_offline(venue, till)
    sale.refunded_late = {id: dict(line.valid) for id, line in sale.lines.items()}
    drawer = venue.drawer()
    pay_back(venue, till, sale, valid_places(*sale.lines.values()), till.call("refund", sale=sale.name, **drawer), drawer)


def archive_today(venue: Venue, _: Till) -> None:
    """A sale stays in the store if it admits tomorrow."""
    day = venue.today
    require(any(sale.days() == {day} and sale.state == "confirmed" for sale in venue.books.sales))
    for till in venue.tills:
        while till.reservations:
            venue.pick([confirm, cancel])(venue, till)
    gather(venue)
    desk = next(till for till in venue.tills if till.watches)
    valid = [sale for sale in venue.books.sales if sale.days() == {day} and sale.tickets()]
    is_refunded_late = valid and venue.toss()
    if is_refunded_late:
        refund_too_late(venue, desk, venue.pick(valid))
    venue.archives[day] = f"{day}.archive"
    archive = ["archive", venue.archives[day], "--site", "north", "--day", day, "--past", ",".join(venue.days[:-1])]
    venue.operate(*archive)
    for sale in venue.books.sales:
        sale.is_archived |= sale.days() == {day}
    venue.backup = ""
    venue.days.append(f"d{len(venue.days) + 1}")
    gather(venue)
    if is_refunded_late:
        venue.operate(*archive)  # As the alarm `unchecked_sale` asks. The model allows no such alarm afterwards.
    venue.watch()


def ask_for_archived(venue: Venue, till: Till) -> None:
    require(till.is_supervisor and not till.offline_since)
    sale = venue.pick(sale for sale in venue.books.sales if sale.is_archived and not sale.refunded_late)
    same(error_of(till.call(venue.pick(["refund", "order", "codes"]), sale=sale.name))[0], "not_found", sale.name)


def erase_a_person(venue: Venue, _: Till) -> None:
    person = venue.pick(person for person in PEOPLE if any(person in sale.people() for sale in venue.books.sales))
    gather(venue)
    archives = [word for file in venue.archives.values() for word in ("--archive", file)]
    venue.operate("erase", "--matching", f"email={person['email'].upper()}", *archives)
    for sale in venue.books.sales:
        if person in sale.people():
            sale.erase(person)
    venue.sync()


def erase_a_sale(venue: Venue, till: Till) -> None:
    require(till.is_supervisor)
    sale = venue.pick(visible_sales(venue, till))
    till.must("erase", sale=sale.name)
    sale.erase()
    venue.touch(till, sale)


def forget_day(venue: Venue, till: Till) -> None:
    require(not (till.watches and till.offline_since))
    day = venue.pick(venue.days[:-1])
    till.must("forget_day", day=day)
    till.forgotten_days.add(day)
    till.correctable -= {sale.name for sale in venue.books.sales if sale.day == day}
    till.takings = Counter({drawer: total for drawer, total in till.takings.items() if drawer[0] != day})
    till.used_names -= {sale.name for sale in venue.books.sales if sale.day == day and sale.state != "pending"}
    if till.last_sale and till.last_sale.day == day:
        till.last_sale = None
    venue.watch()
