# tape-6: an exit said `left` of a refunded code

**Found by** the check of clients' records against the promises.

**How it showed.** One desk refunded a ticket offline while another upgraded it. A gate that had both said `void` of the old code at the entrance, and `left` at the exit.

**Cause.** The fix of K34 let out any ended code whose place was still valid. It did not ask what had ended the code.

**Fix.** A code that any refund has ended is `void` both ways. From format 35 the ending of an upgrade or a transfer has a clock, and a refund's has none. An older ending counts as an upgrade's or a transfer's if its device has added a line with that place.

**Cost.** A guest who is inside when such a refund and upgrade cross must leave on the new code.

**Tests.** The cases `tape-6`, two of which guard the exits of K34 at format 34.
