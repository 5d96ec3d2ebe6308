# third-1: a recovery did not wait for a copy that was connected when its original moved

**Found by** the test pass that tried to break [the fix of tape-2](tape-2-copy-from-before-a-move.md).

**How it showed.** The recovery ended as whole, and a refund showed without that copy's sale.

**Cause.** A host looked for the record of a move only at a greeting.

**Fix.** It looks at each upload too.

**Cost.** One read of a row for each upload message. That was not measured.

**Test.** The case `third-1`.
