# reading-3: a missing item or a null `matching` meant everything

**Found by** a reading of the requests of JSON lines.

**How it showed.** `hand_back` with only `"scope":"tour"`, or with `"item":null`, handed back every scope's rights. `erase` with `"matching":null` erased everybody on the order, for good.

**Cause.** Both read null as a field that is left out, and `hand_back` ignored a scope with no item.

**Fix.** Each is a `bad_request`, at a gateway too. The gateway's schema of 0.2.0 already allowed no null for `matching`, and no SDK sends one of these for a call that is well typed.

**Not changed.** `"places":null` and `"lines":null` still mean all that is valid. The schema of 0.2.0 allows both, so clients that were generated from it send them for a whole refund, as the prompt does. An empty list is an error.

**Cost.** A program that ended a shift with a `scope` or a null `item` must leave those out.

**Tests.** The cases `reading-3`.
