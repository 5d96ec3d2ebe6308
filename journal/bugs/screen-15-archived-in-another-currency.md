# screen-15: the count of sales fell with no note

**Who found it.** A model's walk through the screens in Chromium, as a new user.

**How it showed.** A day in one currency was archived while Sales showed another. Trading days were also in order of size.

**Cause.** The count is of every currency, and the note was only of the one on show.

**Fix.** The answer has `archived_apart`, and the chart says so. Days are in order: by name if they are dates, and otherwise by their first payments.

**Test.** `sales_say_what_is_archived_in_another_currency_and_days_are_in_order`, in `testing/browser/figures.rs`.
