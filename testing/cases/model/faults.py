"""Steps that cut off, kill and restore."""

import re
import shutil

from cases.rig import eventually, expect

from .selling import offers, request_for, settle, use_up
from .venue import PATIENCE_S, Till, Venue, error_of, require, same


def go_offline(venue: Venue, till: Till) -> None:
    require(not till.offline_since)
    till.device.offline()
    till.offline_since = venue.step


def go_online(venue: Venue, till: Till) -> None:
    require(till.offline_since)
    till.offline_since = 0
    till.device.online().sync()
    books = venue.books
    for sale in books.sales:
        if sale.state == "pending" and sale.till == till.name:
            settle(venue, till, sale)
        if sale.unsent_at in (till.name, f"awaits {till.name}"):
            sale.unsent_at = ""
            sale.touched_at = venue.step
    books.pass_seats(f"awaits {till.name}", None)
    till.device.sync()


def gather(venue: Venue) -> None:
    """Brings the venue to rest."""
    for till in venue.tills:
        if till.offline_since:
            go_online(venue, till)
    venue.sync()


def reopen(till: Till, is_restored: bool = False) -> None:
    same(till.device.open().events[0]["restored"], is_restored, f"whether {till.name} was restored")
    if till.offline_since:
        till.device.offline()
    else:
        till.device.sync()


def restart_till(venue: Venue, till: Till) -> None:
    if venue.toss():
        till.device.kill()
    else:
        till.device.close()
    reopen(till)


def kill_during_a_sale(venue: Venue, till: Till) -> None:
    """Whether or not the first try was saved, there is one sale after the retry."""
    request = request_for(venue, till, venue.some(offers(venue, till)))
    till.device.answer(till.device.send("sell", **request), venue.random.uniform(0, 0.004))
    till.device.kill()
    reopen(till)
    is_sold = eventually(lambda: error_of(till.call("sell", **request)) == ("conflict", "confirmed"), PATIENCE_S)
    expect(is_sold, f"{request['sale']} is never sold")
    [name, *_] = re.findall(rf"{request['sale']}~\w+", str(till.call("sell", **request)))
    venue.confirm_sale(till, venue.open_sale(till, name, request))
    use_up(till, request["lines"])


def restart_gate(venue: Venue, _: Till) -> None:
    venue.gate.kill()
    venue.gate.open()


def restart_servers(venue: Venue, _: Till) -> None:
    venue.cluster.restart(*venue.pick([[1], [2], [3], [1, 2, 3]]))
    venue.sync()


def empty_a_servers_disk(venue: Venue, _: Till) -> None:
    venue.cluster.empty_disk(venue.pick(venue.cluster.servers))
    venue.cluster.wait_until_well()
    venue.sync()


def give_up_rights(till: Till) -> None:
    till.ended_reservations += till.reservations
    till.reservations = {}
    till.correctable.clear()
    till.held_seats = []
    till.held_passes = 0


def copy_till(venue: Venue, till: Till) -> None:
    require(till.takings_in_copy is None)
    shutil.copytree(till.device.close().folder, f"{till.name}.copy")
    till.takings_in_copy = till.takings.copy()
    reopen(till)


def restore_till(venue: Venue, till: Till) -> None:
    """The till has synced, so the servers have all that it forgets."""
    require(not till.offline_since and till.takings_in_copy is not None)
    assert till.takings_in_copy is not None
    till.device.kill()
    shutil.rmtree(till.device.folder)
    shutil.copytree(f"{till.name}.copy", till.device.folder)
    shutil.rmtree(f"{till.name}.copy")
    reopen(till, is_restored=True)
    venue.watch()
    give_up_rights(till)
    till.takings = till.takings_in_copy
    till.takings_in_copy = None
    till.last_sale = None
    till.recalled_names = set(till.used_names)
    venue.books.pass_seats(till.name, "stranded")
    venue.backup = ""


def back_up(venue: Venue, _: Till) -> None:
    require(not venue.backup)
    venue.backup = f"{venue.step}.backup"
    venue.operate("backup", venue.backup)


def restore_cluster(venue: Venue, _: Till) -> None:
    """Devices bring back all that the backup lacks, so the books stay as they are."""
    require(venue.backup)
    gather(venue)
    venue.cluster.restore(venue.backup)
    venue.backup = ""
    expect(venue.office.syncs(), "the recovery does not end by itself")
    venue.sync()
    venue.operate("release-frozen", "--accept-selling-twice")
    venue.books.restores += 1
    venue.books.kept_seats.clear()
    venue.books.frozen.clear()
    for till in venue.tills:
        give_up_rights(till)
    venue.sync()
