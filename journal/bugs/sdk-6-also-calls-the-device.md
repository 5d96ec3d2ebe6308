# sdk-6: in TypeScript, `also` could call the device

**Found by** a model's test of the SDKs.

**How it showed.** Three sales that each read and raised a count left it at one.

**Cause.** Closures whose edits are only noted did not mark the device as locked.

**Fix.** `whileLocked` runs them, in Node and on a page, so such a call throws `misuse`.

**Test.** The cases `sdk-6` and `sdks-agree`.
