"""What a device does to its files: each step of a save, an open, and a close. It follows `crates/device-store`."""

from typing import NamedTuple, cast

from .disk import BESIDE, DATA, Disk, Name
from .protocols import Protocol

RING, WITNESS = Name(DATA, "ring"), Name(BESIDE, "witness")


class Group(NamedTuple):
    id: int
    # None if it spends no right.
    unit: int | None


class Witness(NamedTuple):
    run: int
    groups: int


class Database(NamedTuple):
    """A ring's content. A frame is all or nothing, as its sectors make it."""

    witness: Witness
    inherited: Witness | None = None
    groups: tuple[Group, ...] = ()
    # It has been found to be a copy, so it has given up its rights and knows that it may lack groups.
    is_copy: bool = False

    def is_abreast_of(self, said: Witness | None) -> bool:
        return said is not None and (said == self.inherited or (said.run == self.witness.run and said.groups <= self.witness.groups))


class Head(NamedTuple):
    witness: Witness | None
    mark: int
    # The inodes of the witness's own file and of the marker.
    fingerprints: tuple[int, int]
    # The database before its frames, and after each.
    frames: tuple[Database, ...] = ()


class Run(NamedTuple):
    database: Database
    # The last witness that was written, its mark, and whether the marker has it.
    standing: Witness | None
    mark: int
    is_borne: bool = False
    steps: tuple[str, ...] = ()


def marker_folder(protocol: Protocol) -> int:
    return DATA if protocol.is_carrier else BESIDE


def head_in(disk: Disk, inode: int) -> Head | None:
    return cast(Head | None, disk.read(inode))


def ring_of(disk: Disk) -> Database:
    return cast(Database, disk.read(disk.names()[RING]))


def begin_save(run: Run, steps: str, database: Database) -> Run:
    """Only a write whose rename goes ahead of its sync takes the number after the last mark."""
    if "rename" not in steps:
        return run._replace(database=database, steps=tuple(steps.split()))
    mark = run.mark + (2 if "sync:named" in steps else 3)
    return run._replace(database=database, mark=mark, is_borne="write:marker" in steps, steps=tuple(steps.split()))


def take_step(protocol: Protocol, disk: Disk, run: Run, step: str) -> tuple[Disk, Run]:
    marker_name, marker = disk.find("marker")[-1]
    inodes = {"witness": disk.names()[WITNESS], "ring": disk.names()[RING], "marker": marker}
    match step.split(":"):
        case ["write", "ring"]:
            disk = disk.write(inodes["ring"], run.database)
        case ["write", file]:
            earlier, carried = head_in(disk, marker), disk.files[inodes["ring"]]
            frames = cast(tuple[Database, ...], carried if protocol.is_carrier else carried[-1:])
            whole = Head(run.database.witness, run.mark, (inodes["witness"], marker), (*frames, run.database))
            torn = whole._replace(witness=run.standing, frames=earlier.frames if earlier and protocol.is_carrier else ())
            disk, run = disk.write(inodes[file], torn, whole), run._replace(standing=whole.witness)
        case ["copy"]:
            head = cast(Head, head_in(disk, marker))
            disk = disk.write(inodes["witness"], head._replace(frames=()), *([] if protocol.is_carrier else [head]))
        case ["rename" | "finish"]:
            disk = disk.relink(marker_name, marker_name._replace(number=run.mark - (step == "rename")), marker)
        case ["sync", "folder"]:
            disk = disk.remove([name for name, _ in disk.find("marker")[:-1]]) if len(disk.find("marker")) > 1 else disk
            disk = disk.sync_folder(marker_name.folder)
        case ["sync", "named"]:
            disk = disk.sync(marker).sync_folder(marker_name.folder) if protocol.saves_names else disk.sync(marker)
        case ["sync", file]:
            disk = disk.sync(inodes[file])
    return disk, run


def testimony(disk: Disk) -> tuple[Head | None, int]:
    """The head that an open believes, with its frames unless the ring has had them. Also the highest number in the files."""
    markers, own = disk.find("marker"), disk.names()[WITNESS]
    marker_name, marker = markers[-1]
    head, borne, leeway = head_in(disk, own), head_in(disk, marker), 0
    if borne and borne.fingerprints[1] == marker and not (head and head.mark > borne.mark):
        head, leeway = borne, 1
    highest = max(marker_name.number, head.mark if head else 0)
    if not head or head.fingerprints != (own, marker) or len(markers) > 1 or marker_name.number > head.mark + leeway:
        return None, highest
    return head, highest


def open_files(protocol: Protocol, disk: Disk, run_id: int) -> tuple[Disk, Run]:
    disk = disk.settled()
    if WITNESS not in disk.names():
        disk = disk.create(WITNESS)
    if not disk.find("marker"):
        disk = disk.create(Name(marker_folder(protocol), "marker"))
    (head, highest), database = testimony(disk), ring_of(disk)
    marker_name, marker = disk.find("marker")[-1]
    if head and database in head.frames and (marker_name.number < head.mark or protocol.is_carrier):
        database = head.frames[-1]
        disk = disk.relink(marker_name, marker_name._replace(number=max(marker_name.number, head.mark - 1)), marker)
    elif protocol.is_carrier:
        # A carrier is one of the database's files, so a copy reads it too. Only its last frame can have been unsynced.
        for carrier in filter(None, (head_in(disk, inode) for _, inode in disk.find("marker"))):
            frames = carrier.frames if protocol.copy_takes_last else carrier.frames[:-1]
            database = frames[-1] if database in frames else database
    disk = disk.write(disk.names()[RING], database).settled()
    said = head.witness if head else None
    begun = Database(Witness(run_id, 0), said, database.groups, database.is_copy or not database.is_abreast_of(said))
    # A write that goes ahead follows the last mark. Any other leaves room for one that a crash has cut short.
    return disk, begin_save(Run(begun, said, highest + ("sync:named" not in protocol.first)), protocol.first, begun)


def close_files(protocol: Protocol, disk: Disk, run: Run) -> Disk:
    disk = disk.sync(disk.names()[RING])
    if run.is_borne and not protocol.is_carrier:
        disk = disk.sync(disk.names()[WITNESS]).write(disk.find("marker")[-1][1], None)
    return disk
