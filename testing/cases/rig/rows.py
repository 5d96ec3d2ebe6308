"""Rows of the books, for a device that commits its own in place of selling. These happen to be valid text."""


def text(short: str) -> str:
    """A string of under 128 bytes, as rows encode it."""
    return chr(len(short)) + short


def penny(cashier: int, is_long: bool) -> str:
    """A payment of 1, taken by a cashier whose name has 8 bytes, or else 114,754."""
    return "\0\0\0\2\0" + ("\u0080\7" + str(cashier).ljust(114_754, "x") if is_long else text(str(cashier).ljust(8, "x")))
