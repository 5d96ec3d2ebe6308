# trade-4: the prompt showed a refunded ticket as valid

**How it showed.** One of a party's three seats was refunded. `order` at a device's prompt showed the line just as before, and a prompt that followed the gate list said nothing.
Nor did it say that a refund's sale was [lost](limits-1-refund-without-its-sale.md). Scans were judged rightly.

**Cause.** The prompt's text went by `ended` alone, which is for whole lines, and left out `ended_places` and `lost`.

**Fix.** It shows both.

**Cost.** None.

**Test.** `a_refund_of_some_places_is_shown_and_so_is_a_lost_sale`, in `crates/cli/src/device/prompt/text.rs`.
