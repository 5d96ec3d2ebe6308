# screen-2: a till booked another sum than it showed

**Who found it.** A model's walk through the screens in Chromium, as a new user.

**How it showed.** The screen said "To pay £38.00", the office raised the price, and £45.00 was booked. After a fall in price a split said "Charge -£10.00".

**Cause.** The sum on the screen never reached the library, which priced the basket again. Cash and Card at the counter had the same gap, for up to a second.

**Fix.** A basket carries the total that the customer was told. A cash sale names it as its tender's amount, so the library refuses any other total in the step that sells. A reservation with another total is cancelled. The till then says both sums, and what cash to give back.

Putting the shown prices on the lines would also have booked what was shown. That needs a role that may charge any price, and would sell at a price that the office has withdrawn.

**Test.** "a price that changes while a customer pays…", in `examples/festival/test/right-money.test.ts`. It also repeats a sale that was made before the change, which must get its receipt.
