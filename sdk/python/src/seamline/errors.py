"""The kinds of `SeamlineError`. Each message says what to do next. Being refused stock is not an error."""

from ._native.seamline import SeamlineError as SeamlineError


def _kind(name: str) -> type[SeamlineError]:
    """UniFFI nests them in a way that type checkers cannot follow."""
    kind: type[SeamlineError] = getattr(SeamlineError, name)
    return kind


NotHeld = _kind("NotHeld")
"""The device does not hold those rows: watch a shape that covers them, or fetch them."""
InvalidArgument = _kind("InvalidArgument")
"""The call cannot work as it was made."""
Offline = _kind("Offline")
"""The call needs a server: try again when the device is online."""
Unavailable = _kind("Unavailable")
"""No answer came in time, or too much is under way: try again. A change to stock may still be made, so repeat it only under its key."""
InDoubt = _kind("InDoubt")
"""Nobody can tell yet whether the sale was made, so keep any charge for now. The message says how to find out."""
Rejected = _kind("Rejected")
"""A server or the device's role does not allow it."""
Storage = _kind("Storage")
"""The disk is full or damaged, or the directory is in use."""
Stopped = _kind("Stopped")
"""The device is closed or has stopped: open it again."""
Enrolment = _kind("Enrolment")
"""The device has not joined a cluster, or could not."""
NoSuchSale = _kind("NoSuchSale")
"""The books have no sale of that name. The message says so if its day has been archived."""
NameInUse = _kind("NameInUse")
"""A sale or a line of that name is confirmed and saved, so a retry has nothing to do."""
OrderState = _kind("OrderState")
"""The order is not in a state for that, for instance because the line has been refunded or the sale is pending."""
NoReservation = _kind("NoReservation")
"""The reservation has expired, was cancelled, or was lost in a restore. This till has not sold it."""
Misuse = _kind("Misuse")
"""A closure was `async` or used a device, its transaction was used outside it, or the call came from a forked child."""
