"""The orders in which a device might save a group, and what each is known to give up."""

from typing import NamedTuple

# | step | what it does |
# | --- | --- |
# | write:F | Gives the witness or the marker a head and a frame, or gives the ring that frame. |
# | sync:F | Syncs the witness, the marker, the ring, or the marker's folder. |
# | sync:named | Syncs the marker, and with it the marker's name if the file system does that. |
# | rename, finish | Moves the marker halfway, and then the rest of the way once the ring has the frame. |
# | copy | Gives the witness's own file what the marker has. |
# | tell | Answers, shows and uploads. |
THREE_SYNCS = "write:witness sync:witness rename sync:folder write:ring sync:ring finish tell"
BORNE_FIRST = "write:marker sync:marker rename sync:folder copy write:ring sync:ring finish tell"
BORNE = "write:marker rename sync:named copy write:ring sync:ring finish tell"
CARRIED = "write:marker rename sync:named copy write:ring tell"


class Protocol(NamedTuple):
    sale: str
    # Each problem that the search must find, with each smallest set of faults that shows it.
    gives_up: tuple[str, ...] = ()
    # The further ones that it finds if the device may stop twice.
    after_two_stops: tuple[str, ...] = ()
    # A run's first write.
    first: str = BORNE_FIRST
    # A group that spends no right. With none, the device only sells.
    edit: str = ""
    # Another way that any group may go, as when the marker has no room.
    fallback: str = ""
    saves_names: bool = True
    # Whether the marker is in the database's folder, and keeps every frame since the ring's last sync.
    is_carrier: bool = False
    # Whether a copy takes the last frame that it finds in a carrier, and not in its ring.
    copy_takes_last: bool = False


BY_A_RESTORE = ("unaware: power cut + restore",)
GHOSTS = ("ghost: power cut + restore", "ghost: power cut + snapshot")
# A power cut, and then the loss of the one file that has the group, or a snapshot that takes its name back.
BY_A_CARRIER = ("lost: lost marker + power cut", "unaware: power cut + snapshot")
BY_ANY_LOSS = ("lost: lost marker + power cut", "lost: lost witness + power cut", "lost: power cut + restore")

PROTOCOLS = {
    # The product's three. It takes the last that it can.
    "three-syncs": Protocol(THREE_SYNCS, first=THREE_SYNCS, saves_names=False),
    "borne-in-three-syncs": Protocol(BORNE_FIRST, fallback=THREE_SYNCS, saves_names=False),
    "borne": Protocol(BORNE, fallback=THREE_SYNCS),
    # The last, with one of its rules broken.
    "borne-on-any-file-system": Protocol(BORNE, BY_A_RESTORE, saves_names=False),
    "borne-from-the-first-write": Protocol(BORNE, (), ("stranded: power cut",), first=BORNE),
    "borne-renamed-before-written": Protocol("rename write:marker sync:named copy write:ring sync:ring finish tell", BY_A_RESTORE),
    "borne-with-the-ring-at-once": Protocol("write:marker rename write:ring sync:named copy sync:ring finish tell", (), GHOSTS),
    # One sync before the answer, for a group that spends no right.
    "edit-unwitnessed": Protocol(BORNE, ("unaware: restore", "unaware: snapshot"), edit="write:ring sync:ring tell"),
    "edit-before-its-witness": Protocol(
        BORNE,
        (*BY_A_RESTORE, "unaware: power cut + snapshot"),
        edit="write:ring sync:ring write:marker rename tell sync:named copy finish",
    ),
    "edit-before-its-ring": Protocol(
        BORNE,
        (*BY_ANY_LOSS, "lost: power cut + snapshot"),
        edit="write:marker rename sync:named copy write:ring tell sync:ring finish",
    ),
    # One sync for every group.
    "carrier-whose-copy-drops": Protocol(CARRIED, (*BY_ANY_LOSS, *BY_A_CARRIER), ("lost: power cut + snapshot",), is_carrier=True),
    "carrier-whose-copy-keeps": Protocol(CARRIED, BY_A_CARRIER, GHOSTS, is_carrier=True, copy_takes_last=True),
}
