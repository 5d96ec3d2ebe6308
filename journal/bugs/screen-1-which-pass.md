# screen-1: a refund voided the pass that the customer kept

**Who found it.** A model's walk through the screens in Chromium, as a new user.

**How it showed.** Two field passes were printed "1 of 2" and "2 of 2", and their order had two identical rows.

**Cause.** A ticket's number was its index among the codes that were being printed. No row had one, and neither had a copy or a transfer.

**Fix.** One function, `ordinalOf`, numbers a ticket by its place among the sale's tickets. The ticket, its copy, its transfer, its row and the refund's question all use it.

**Test.** "a pass has one number on its ticket…", in `examples/festival/test/right-money.test.ts`.
