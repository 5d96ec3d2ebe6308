# K29-probe: a seat whose label looked like a probe was called unknown

**How it showed.** A seam was forced while its old voters ran. One side added the seat `BalconyRow12`, and the other said `unknown_seat` of it.

**Cause.** A till that may not read stock claims a random seat of twelve letters and digits, to learn whether an item has any. Released tills take every other answer for "no stock". So a leader must say `unknown_seat` to that form of claim, even if it may have a rival.

**Fix.** A till now probes with one fixed label. If a customer's seat has the probe's form and is called unknown, the till asks again, and names the seat twice. No probe does that, so the leader says `unavailable` if it may have a rival. If it has the seat by then, it refuses the double, and the till claims the one seat again.

| option that lost | why |
| --- | --- |
| A field in the claim | It needs a new format on the device's link and between servers, for one rare label. |
| Refuse to add such a label while there may be a rival | The seat may have been added just before. |
| Ask about a second label that surely does not exist | The rival may be gone between the two answers. |

**Cost.** One more round trip for a mistyped label of that form.

**Test.** The case `K29-probe`.
