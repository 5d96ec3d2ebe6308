# shop-3: a site's takings left out received payments, and said nothing

**Found by** a model's check of a web shop's record.

**How it showed.** With one region cut off, `takings` answered 0 although a payment had had its receipt there for seconds.

**Cause.** Takings read one host's cut, and took no census. Nor did the console's.

**Fix.** Both take one first, and say `short` if it fails. They wait 2 s and 1 s at most, and a device does not wait at all once its server's standing census has failed. An app of format 36 cannot be told, and gets what it got before.

**Test.** The cases `shop-3` and `stranded-receipts`.
