# screen-3: after a declined card, a split payment was charged in full

**Who found it.** A model's walk through the screens in Chromium, as a new user.

**How it showed.** £45 was split as £20 in cash and £25 by card. After Declined, Card said "Charge £45.00", and the tip was gone.

**Cause.** Every failed payment went back to the counter with only its basket.

**Fix.** A declined split or tip goes back to its own screen, filled in, also after a reload. Every way from an unsold split to the counter passes `abandon`, which says what cash to give back. That covers a refusal and a changed price too.

**Test.** "a declined card keeps its split and its tip…", in `examples/festival/test/right-money.test.ts`.
