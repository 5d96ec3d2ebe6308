# oncall-5: `seamline up` founded a real cluster a second time

**Found by.** A model's test of the operator's tools.

**How it showed.** In a directory that `init` had made, `up` started empty servers with the real keys, and tills gave up their rights to those.

**Cause.** It founded wherever it saw no sign of an earlier founding.

**Fix.** It marks a directory as it makes it, founds only by that mark, and refuses any directory that is not its own.

**Test.** `scripts/test-cases oncall-5`.
