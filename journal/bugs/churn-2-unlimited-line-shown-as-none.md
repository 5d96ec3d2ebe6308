# churn-2: the prompt showed three beers as none

**How it showed.** A program sold three of an item that has no stock limit. `order` and `refund` at a device's prompt showed the line as `0 × north:beer`. The money and the JSON were right.
It was found while trying to break [trade-4](trade-4-prompt-hides-refunds.md), which held for seats, counted and unlimited lines, upgrades and a gate's list.

**Cause.** The prompt counted a line's units, and such a line has none.

**Fix.** It shows the line's `count`.

**Cost.** None.

**Test.** `a_line_with_no_stock_limit_is_shown_with_its_count`, in `crates/cli/src/device/prompt/text.rs`.
