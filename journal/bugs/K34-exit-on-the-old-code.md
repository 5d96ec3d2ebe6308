# An exit on a transferred code did not count

**Found by** [the attack on hints](../runs/attacking-hints-and-the-box-office.md).

**How it showed.** A guest came in, transferred the ticket and left. The new holder was a `duplicate`.

**Cause.** `void` was judged before `left`.

**Fix.** The old code of a transfer or an upgrade lets its holder out, unless somebody is inside on another code of that place.

**Test.** `scripts/test-cases K34`.
