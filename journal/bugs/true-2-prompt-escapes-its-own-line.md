# true-2: the prompt showed a sale with `\n` in place of a new line

**How it showed.** By following the README. `sell` at a device's prompt printed `sale north/…\nconfirmed: 4500 to pay`, so the sale's name seemed to go on. A pending sale did the same.

**Cause.** The prompt escapes control characters in each line, since devices choose some of the text. Two of its own lines had been put together as one.

**Fix.** They are split before they are filled in, so a device's text is still escaped.

**Cost.** None.

**Test.** `a_sales_name_and_its_outcome_have_a_line_each`, in `crates/cli/src/device/prompt/text.rs`.
