# second-4: `import` refused an ods price that was shown in full

**Found by** the test pass over the last fixes of tills, the gateway and imports.

**How it showed.** `1'250.00` and `12.50 / 2 days` were "shown rounded".

**Cause.** The fix of shown-price read a cell's text only up to its first entity, and compared all its digits.

**Fix.** It reads the whole text, and looks for a number in it that is the stored one, with either mark as the decimal one.

**Tests.** The two cases of `second-4`.
