# kiosk-7: admitting a buyer by name took a transferred ticket

**Found by** the test pass over clients and connectors.

**How it showed.** An upgrade had added the day. The ticket's holder then heard `duplicate`.

**Cause.** That day's list has none of the transfer's rows.

**Fix.** From format 35, a gate's row of an upgrade says whether its ticket was passed on.

**Test.** The case `kiosk-7`.
