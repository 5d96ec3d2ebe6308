# turns-6: a `toJSON` that returned a boxed NaN stored null

**How it showed.** In TypeScript, `{ toJSON: () => new Number(NaN) }` was stored as `null`.

**Cause.** The check looked for a box in what it was given, and not in what `toJSON` had made of that.

**Fix.** It looks at what is about to be encoded.

**Cost.** None.

**Test.** "nor is NaN let through in a date, in a box, as null or as a timeout".
