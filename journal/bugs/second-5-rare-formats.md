# second-5: three formats showed another number, and were imported

**Found by** the test pass over the last fixes of tills, the gateway and imports.

**How it showed.** 12345 was shown as `1.23E+04`, 12.5 as `13` under a condition, and 45000 as `45`.

**Cause.** Only a format's first section was read, an exponent counted as decimals, and zeros at the end of an ods cell's text were ignored.

**Fix.** An exponent is refused. A format with conditions goes by its section with the fewest decimals. The fix of second-4 compares numbers, and not digits.

**Cost.** A number that its own section of such a format shows in full may be refused.

**Tests.** The three cases of `second-5`.
