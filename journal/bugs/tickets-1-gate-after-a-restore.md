# tickets-1: after a restore, a gate gave no verdict on good tickets, and admitted a refunded one

**How it showed.** If a scan or a partial refund outlived its sale, every code of that party was an error at every gate. A lost sale that had been upgraded and refunded was admitted on its old code.
The ledger's export left out such a sale's payments, and the alarm said to revoke the till that had made it.

**Cause.** The gate used the audit's reader, which calls such a ticket broken, and looked for no ending of a line that the list lacked.

**Fix.** A scan goes by whatever is left, and honours an ending without its line. The export has a record for each payment that is left, marked as broken. "Ticket without sale" now says what can explain it, and after a restore says to leave an honest till alone.
See also [limits-1](limits-1-refund-without-its-sale.md).

**Cost.** None.

**Test.** `lost_sales::a_gate_goes_by_what_is_left_and_no_alarm_blames_the_till`, and for the export `what_is_left_is_never_an_ordinary_row_and_is_counted_and_raises_an_alarm`.
