# Screens that outlived what they showed

**How it showed.** In the festival app, Back asked for a second charge of a paid sale. An open order stayed as it was after another till had refunded it. A deleted item made a basket's total "NaN", and tickets had the titles that the app was built with.

**Cause.** A screen kept a copy of something that could change, and applied an answer without asking whether its question was still open.

**Fix.** An answer is applied only to the step that asked for it. An open order is read again whenever the day's orders change, and titles and prices come only from the catalog.
A gate's role reads no catalog, so a gate shows the name that is in the code.

**Tests.** [stale-screens.test.ts](../../examples/festival/test/stale-screens.test.ts).
