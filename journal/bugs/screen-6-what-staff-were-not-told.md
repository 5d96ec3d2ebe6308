# screen-6 to 9, 14 and 16: what the screens did not tell their users

**Who found it.** A model's walk through the screens in Chromium, as a new user.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| screen-6 | After a crash, a seat would "light up if it comes back", and never did. | A crash strands what was reserved, and the till ignored that its `cancel` had found nothing. | It says to ask the office, and gives the device's name for `release --earlier-runs`. |
| screen-7 | After Dismiss, a gate lost a void code and kept its last "Welcome". | A scanner types where the focus is. | Any character moves the focus to the field first. |
| screen-8 | After an offline reload all was grey. | Holds end with the run, and nothing said so. | An offline till that holds nothing says why. |
| screen-9 | Two offline tills refunded or transferred one ticket, and neither was told. | The app did not look. | Every till flags a sale that has paid back too much, and a transfer that has lost to another. |
| screen-14 | A double entry came after another site's refused repeats. | Each site sorted its own second scans. | They are sorted across sites. |
| screen-16 | Names had three letters to a line. | A bar took 40% of a table that also had tips and tax. | Such a table has no bar. |

**What stays.** A till does not flag a transfer that has lost to another till's *refund*. The first try took a transferred ticket that no row had ended for such a loser, but the library's news reports those endings like any other. In an order and in SQL it equals a refund that came after the transfer. The console has the alarm.

**Tests.** `examples/festival/test/warnings.test.ts`, and `testing/browser/figures.rs` for the last two.
