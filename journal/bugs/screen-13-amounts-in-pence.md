# screen-13: commands printed 45.00 as "4500 GBP"

**Found by.** A model's test of the screens.

**How it showed.** `archive`, `discard` and `quarantine` put a currency's code after a number of pence.

**Cause.** Each command formatted amounts itself.

**Fix.** They, `remove-row` and `import --dry-run` use `Money::written_in`. An amount with no currency stays a bare number, since its decimals are unknown.

**Test.** `scripts/test-cases screen-13`, and `an_amount_is_written_with_the_decimals_of_its_currency`.
