# archived-export: `export --orders` of an archived day left orders out, and said nothing

**Found by.** A model's test of money, as a lead.

**How it showed.** The command succeeded with a file that had none of that day's archived orders. So did `--accounts`.

**Cause.** It passed over the archive's marker.

**Fix.** With `--day`, an archived day's orders and accounts are refused. Without it the command exports what the store has, as it must for the sales that stayed, and names the archived days.

**Test.** `archived-export`.
