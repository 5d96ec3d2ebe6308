# sdk-5: in TypeScript, `reserve` dropped `also`

**Found by** a model's test of the SDKs.

**How it showed.** The sale was confirmed without the app's rows.

**Cause.** `JSON.stringify` leaves functions out, so the check for unknown fields never saw one.

**Fix.** `toJson` refuses a function, and also a symbol, a `Map`, a `Set` and a promise.

**Test.** The cases `sdk-5` and `sdks-agree`.
