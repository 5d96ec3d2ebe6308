# go-back-34: a device of format 34 gave up sales from before the backup

**Found by** a review of the known issues, which listed it with no test.

**How it showed.** Friday's backup was restored with `--go-back`, and then Thursday's. A till of format 34 no longer had the sales between the two.

**Cause.** `GoBack` has that library drop all the groups that it keeps, and it knows no other message.

**Fix.** A server does not send it to an earlier library whose late groups are all merged.

**What is left.** A till with even one later group still drops all. Withholding the message there too would need the server to discard the undone groups, but such a greeting does not say where those end and the outbox begins. So that would lose offline sales, and was not built.

A server could learn that boundary from the till's first greeting, by holding the new topology back, and could then take the undone groups as empty ones. But the till would go on keeping them. The next plain restore would bring back sales that had been undone, whose units may have been sold since. That trades a loss which the recovery names, as `old_library`, for a sale twice, and was not built either.

**Tests.** The case `go-back-34`. `go-back-34-mixed` is expected to fail.

**End.** It went with [`--go-back`](../decisions/no-going-back.md), and so did its cases.
