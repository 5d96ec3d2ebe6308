"""An offline-first replicated store that never oversells.

Start at `Device`, or for ticketing at `seamline.tickets`. Calls block, and any thread may make them.
"""

from . import _records, errors as errors
from ._device import Commit as Commit, Confirmed as Confirmed, Device as Device
from ._device import Outcome as Outcome, Pending as Pending
from ._json import json_of as json_of
from ._native.seamline import Changes as Changes, Entry as Entry, Fetched as Fetched, Forecast as Forecast
from ._native.seamline import Holding as Holding, ItemReport as ItemReport, Need as Need
from ._native.seamline import Shortage as Shortage
from ._native.seamline import PendingTransaction as PendingTransaction, Refusal as Refusal, Refused as Refused
from ._native.seamline import Salvage as Salvage
from ._native.seamline import SeamlineError as SeamlineError, Shape as Shape, Spent as Spent, Status as Status
from ._queries import Index as Index, LiveQuery as LiveQuery
from ._sql import Column as Column, LiveSql as LiveSql
from ._transaction import Settlement as Settlement, Transaction as Transaction, View as View

_records.show_fields()
_records.refuse_strings_as_lists()
