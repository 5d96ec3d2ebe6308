# TypeScript's `gate.ticket` threw for an upgrade

**Found by** the second test pass on clients.

**How it showed.** It threw a raw `TypeError` for a sale that only an upgrade had put on that day.

**Cause.** The method is synchronous, and the lookup waited for a server.

**Fix.** It uses `Gate::ticket_at_once`, which judges as an offline gate does.

**Test.** `scripts/test-cases counter-5`.
