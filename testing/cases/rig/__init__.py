"""What the cases stand on: the product's own programs, unchanged, in the current folder and on a loopback address of their own."""

from .cluster import FRIDAY, Cluster
from .device import BEER, ENTRY, Device, code_of, line, result, seat, sync
from .gateway import Gateway
from .processes import CLONE, NEW, OLD, V34, V35, V36, Refused, run, spawn
from .verdict import CONTROL, Bug, eventually, expect, until

__all__ = [
    "BEER", "CLONE", "CONTROL", "ENTRY", "FRIDAY", "NEW", "OLD", "V34", "V35", "V36", "Bug", "Cluster", "Device", "Gateway",
    "Refused", "code_of", "eventually", "expect", "line", "result", "run", "seat", "spawn", "sync", "until",
]
