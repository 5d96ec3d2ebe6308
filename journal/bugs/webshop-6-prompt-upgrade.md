# webshop-6: the prompt's `upgrade` ignored `+gate`

**Found by** the test pass on connectors.

**How it showed.** The upgrade was charged for, and had no code.

**Cause.** The absent flag `--admits` overwrote it.

**Fix.** The flag counts only if it is given.

**Tests.** The case `webshop-6`.
