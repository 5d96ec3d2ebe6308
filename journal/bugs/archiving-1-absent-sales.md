# archiving-1: an archived sale passed for one that had yet to arrive

Three readers took a missing sale for a late or a forged one. A gate admitted a refunded code on its signature. The audit blamed a supervisor whose transfer came after the archive.
The survey raised `TicketWithoutSale` for a scan that did.

**Fixed.** Each looks for the day's marker first. A transfer without its sale is excused only on a list that has a marker, so a forger gains no ticket for a day that is not past.
A gate of 0.1.0 knows no marker, so it is [kept from holding the list](../decisions/old-gates-and-archives.md).
The test is `archiving::an_archived_code_admits_nobody_and_late_transfers_and_scans_accuse_nobody`.
