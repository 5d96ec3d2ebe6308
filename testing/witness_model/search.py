"""Tries every interleaving of a device's steps with kills, power cuts, a backup, restores and lost files.

| problem | means |
| --- | --- |
| lost | A group that was told is gone, and no restore took it. |
| unaware | A copy lacks a group that was told, and passes for the original. It could sell that unit again. |
| ghost | A copy tells of a sale that a power cut undid, and whose unit the original has sold since. |
| stranded | The device gives up its rights, although nothing was restored or lost. |
"""

import itertools
from collections import deque
from collections.abc import Hashable, Iterator
from typing import NamedTuple

from .device import RING, WITNESS, Database, Group, Run, Witness, begin_save, close_files, open_files, take_step
from .disk import BESIDE, DATA, Disk, Name
from .protocols import Protocol

Entry = tuple[Name, int, Hashable]


class Bounds(NamedTuple):
    groups: int
    stops: int


class Backup(NamedTuple):
    """A tool reads the ring at one moment, and the other files at another."""

    must_have: frozenset[Group]
    ring: tuple[Entry, ...] | None = None
    others: tuple[Entry, ...] | None = None

    def is_whole(self) -> bool:
        return self.ring is not None and self.others is not None


class World(NamedTuple):
    disk: Disk
    run: Run | None
    told: frozenset[Group] = frozenset()
    # What was told, less what a restore has taken.
    must_have: frozenset[Group] = frozenset()
    backup: Backup | None = None
    groups: int = 0
    stops: int = 0
    faults: frozenset[str] = frozenset()

    def after(self, fault: str, disk: Disk) -> "World":
        return self._replace(disk=disk, faults=self.faults | {fault})

    def without_half_a_backup(self) -> "World":
        return self if self.backup is None or self.backup.is_whole() else self._replace(backup=None)


Move = tuple[str, World, str | None]


def work(protocol: Protocol, world: World, run: Run, bounds: Bounds) -> Iterator[Move]:
    database = run.database
    if run.steps[:1] == ("tell",):
        units = [group.unit for group in world.told.union(database.groups) if group.unit is not None]
        told = world._replace(told=world.told.union(database.groups), must_have=world.must_have.union(database.groups))
        yield "tell", told._replace(run=run._replace(steps=run.steps[1:])), "ghost" if len(units) > len(set(units)) else None
    elif run.steps:
        disk, stepped = take_step(protocol, world.disk, run._replace(steps=run.steps[1:]), run.steps[0])
        yield run.steps[0], world._replace(disk=disk, run=stepped), None
    elif world.groups < bounds.groups and not database.is_copy:
        unit = sum(group.unit is not None for group in database.groups)
        sale = protocol.sale if run.is_borne else protocol.first
        for label, steps, spent in ("sell", sale, unit), ("fall back", protocol.fallback, unit), ("edit", protocol.edit, None):
            if steps:
                witness = database.witness._replace(groups=database.witness.groups + ("rename" in steps))
                written = database._replace(witness=witness, groups=(*database.groups, Group(world.groups, spent)))
                yield label, world._replace(run=begin_save(run, steps, written), groups=world.groups + 1), None


def stop(protocol: Protocol, world: World, run: Run) -> Iterator[Move]:
    down = world._replace(run=None, stops=world.stops + 1)
    for label, disk in [("", world.disk), *([] if run.steps else [("close, ", close_files(protocol, world.disk, run))])]:
        yield label + "kill", down._replace(disk=disk), None
        for remains in disk.after_power_cuts():
            yield label + "power cut", down.without_half_a_backup().after("power cut", remains), None


def reopen(protocol: Protocol, world: World) -> Move:
    disk, run = open_files(protocol, world.disk, world.stops)
    problem = None
    if not world.must_have.issubset(run.database.groups):
        problem = "lost"
    elif not run.database.is_copy and not world.told.issubset(run.database.groups):
        problem = "unaware"
    elif run.database.is_copy and world.faults <= {"power cut"}:
        problem = "stranded"
    return "open", world.without_half_a_backup()._replace(disk=disk, run=run), problem


def put_back(disk: Disk, entries: list[Entry], doomed: list[Name], keeps_inodes: bool) -> Disk:
    disk = disk.remove(doomed)
    for name, inode, content in entries:
        if (there := inode if keeps_inodes else disk.names().get(name)) is None:
            disk = disk.create(name, content)
        else:
            disk = disk.relink(None, name, there).write(there, content)
    return disk.settled()


def restore(world: World, backup: Backup) -> Iterator[Move]:
    """A snapshot of both volumes together is left out: no device can notice that."""
    for folders in ({DATA}, {BESIDE}, {DATA, BESIDE}):
        entries = [entry for entry in (*(backup.ring or ()), *(backup.others or ())) if entry[0].folder in folders]
        present = [name for name in world.disk.names() if name.folder in folders]
        later = [name for name in present if all(name != entry[0] for entry in entries)]
        ways = [("in place", []), ("in place, deleting the rest", later), ("as new files", present)]
        used = world._replace(backup=None, must_have=backup.must_have if DATA in folders else world.must_have)
        for way, doomed in ways + [("by a snapshot", present)] * (len(folders) == 1):
            is_snapshot = way == "by a snapshot"
            disk = put_back(world.disk, entries, doomed, is_snapshot)
            yield f"restore {sorted(folders)} {way}", used.after("snapshot" if is_snapshot else "restore", disk), None


def lose(world: World) -> Iterator[Move]:
    for fault, names in ("lost witness", [WITNESS]), ("lost marker", [name for name, _ in world.disk.find("marker")]):
        if fault not in world.faults:
            yield fault, world.after(fault, world.disk.remove(names)), None


def back_up(world: World) -> Iterator[Move]:
    backup = world.backup or Backup(world.must_have)
    entries = [(name, inode, world.disk.read(inode)) for name, inode in sorted(world.disk.names().items())]
    if backup.ring is None:
        yield "back up the ring", world._replace(backup=backup._replace(ring=tuple(it for it in entries if it[0] == RING))), None
    # A marker that is renamed between the listing and the reading is missed.
    may_miss_marker = world.run is not None and world.run.steps[:1] in (("rename",), ("finish",))
    for left_out in [("ring",), *[("ring", "marker")] * may_miss_marker] if backup.others is None else []:
        others = tuple(entry for entry in entries if entry[0].stem not in left_out)
        yield "back up the rest", world._replace(backup=backup._replace(others=others)), None


def moves(protocol: Protocol, world: World, bounds: Bounds) -> Iterator[Move]:
    if world.run:
        yield from work(protocol, world, world.run, bounds)
        if world.stops < bounds.stops:
            yield from stop(protocol, world, world.run)
    else:
        yield reopen(protocol, world)
        yield from lose(world)
        if world.backup and world.backup.is_whole():
            yield from restore(world, world.backup)
    if world.faults.isdisjoint({"restore", "snapshot"}) and (world.run is None or world.stops < bounds.stops):
        yield from back_up(world)


def first_world(protocol: Protocol) -> World:
    """A device that has just been opened for the first time."""
    disk, run = open_files(protocol, Disk().create(RING, Database(Witness(-1, 0))), 0)
    run = run._replace(database=run.database._replace(is_copy=False))
    for step in run.steps:
        disk, run = take_step(protocol, disk, run, step)
    return World(disk.settled(), run._replace(steps=()))


def search(protocol: Protocol, bounds: Bounds) -> tuple[int, dict[str, list[str]]]:
    """How many worlds there are, and a shortest trace for each problem and each smallest set of faults that shows it."""
    first = first_world(protocol)
    came_from: dict[World, tuple[World, str] | None] = {first: None}
    queue, found = deque([first]), dict[tuple[str, frozenset[str]], list[str]]()
    while queue:
        world = queue.popleft()
        for label, later, problem in moves(protocol, world, bounds):
            if problem and (problem, later.faults) not in found:
                trace, link = [label], came_from[world]
                while link:
                    trace.insert(0, link[1])
                    link = came_from[link[0]]
                found[problem, later.faults] = trace
            if not problem and later not in came_from:
                came_from[later] = (world, label)
                queue.append(later)
    needless = {one for one, other in itertools.permutations(found, 2) if one[0] == other[0] and other[1] < one[1]}
    named = {f"{key[0]}: {' + '.join(sorted(key[1])) or 'kill'}": trace for key, trace in found.items() if key not in needless}
    return len(came_from), dict(sorted(named.items()))
