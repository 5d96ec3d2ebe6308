# screen-5: a wrong tender could only be voided

**Who found it.** A model's walk through the screens in Chromium, as a new user.

**How it showed.** After Next, nothing could change a sale's tender. Offline, a void took the customer's seat away. After a reload, a refund left the tip in the takings.

**Cause.** The app never called `correct`.

**Fix.** An order, and the question before a void or a refund, offer **Change tender**, offline too. That question says which seats a void gives up, and that a refund does not pay a tip back.

**What stays.** The library lets no later run correct a payment or void a tip, since a copied profile may have done so already. So after a reload a tip stays in the takings, and the till says so.

**Test.** "a wrong tender is corrected with no network…", in `examples/festival/test/right-money.test.ts`.
