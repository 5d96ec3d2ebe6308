# screen-11: the console counted a corrected sale under its old tender

**Who found it.** A model's walk through the screens in Chromium, as a new user.

**How it showed.** After a correction from cash to card, card had the money and cash had the sale. A sale on two cards counted twice.

**Cause.** A correction counted as no sale, which is right for every table but the tenders'. There each part of a payment counted as one.

**Fix.** For a tender, a reversal takes a sale away and an entry adds one, as in `takings`. A payment counts once for each name. A tender that has nothing left is not listed.

**Test.** `a_tender_counts_each_sale_once_as_it_was_corrected…`, in `testing/browser/figures.rs`.
