# stress-7: a till's text cleared the operator's screen

**Found by** the test pass on odd input.

**How it showed.** `export --ledger -` sent a cashier's control characters to the terminal.

**Cause.** The export wrote to a terminal as to a pipe.

**Fix.** It escapes them there, in both formats.

**Tests.** The case `stress-7`.
