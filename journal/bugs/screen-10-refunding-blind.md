# screen-10: a till asked to refund £90.00, and paid £45.00

**Who found it.** A model's walk through the screens in Chromium, as a new user.

**How it showed.** A receipt's Refund named the whole sale, after another till had refunded half. An order showed no tenders or tip, and a voided sale was called "Refunded".

**Cause.** Each button worked out its own sum, from the receipt or from prices before discounts. The till did not watch the ledger.

**Fix.** `askToReverse` alone works out the sum, from the order as it stands. Tills watch the day's ledger, and show what was paid and paid back. The books do not tell a void from a refund, so the screen says "Refunded or voided".

**Test.** "a refund shows how the sale was paid…", in `examples/festival/test/right-money.test.ts`.
