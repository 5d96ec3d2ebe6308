# tickets-15: in TypeScript, `count: NaN` sold one unit

**How it showed.** As said. `Infinity` did too.

**Cause.** JSON writes such a number as `null`, which means the default.

**Fix.** A request with a number that is not finite is a `bad_request`. Only a wait may still be `Infinity`.

**Cost.** None.

**Test.** "a count that is no number, or an empty list of lines, is an error and not the default", in `slips.test.ts`.
