# browser-4: a procedure ran again at every restart

**Found by** a model's test of browsers.

**How it showed.** One top-up of 2,000 became 4,000 when another tab closed.

**Cause.** A live query was made again by repeating whichever call had returned it.

**Fix.** What a procedure returned ends with its run, as a stream does.

**Test.** The case `browser-4`.
