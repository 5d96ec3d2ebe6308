# audit-1: the audit could fail by chance

**How it showed.** On a busy machine, two gates broke "a gate's 32 MB are one state" at their first read, with rows 1 to 866 and 1 to 915 of 1,000.

**Cause.** Those were true states. The set-up wrote the rows, and waited for nobody to have them.

**Fix.** One more row follows the thousand, and a gate's very first read waits until it shows that row. By causality it must then have them all. The rule is unchanged, and so is every later read.

**Cost.** None.

**Test.** `scripts/audit short`.
