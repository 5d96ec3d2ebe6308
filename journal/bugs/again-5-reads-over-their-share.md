# again-5: a device's fifth long read failed while its rows were written

**How it showed.** By attacking [slips-4](slips-4-gateway-long-reports.md) and [cuts-7](cuts-7-held-cuts-evicted.md) together. Ten callers asked a gateway for slow takings while a till wrote the ledger. Four got them, and six a 503.

**Cause.** A host holds four cuts for one device, and a gateway is one device. The other reads used up their eight tries before any of the four had ended.

**Fix.** A device asks for four held cuts at most. A further read tries once without, and if its pages change, it waits its turn.

**Cost.** Such a read may waste one try, and then waits for those ahead of it.

**Test.** `long_reads::the_gateways_reports_take_turns_while_their_rows_change`.
