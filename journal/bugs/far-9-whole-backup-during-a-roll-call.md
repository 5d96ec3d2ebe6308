# far-9: a backup and an export passed for whole during a roll call

**Found by** a model's test of regions.

**How it showed.** While `give-up-region` waited for a till, `backup` replaced the last whole file and `export` succeeded. Both lacked that till's received sale.

**Cause.** The lost servers are shut out, so no census counted them. Neither the server's nor the backup's own looked at the roll call.

**Fix.** The server's census fails while a roll call awaits a wanted home, and the backup asks that census: see [one rule](../decisions/one-rule-says-all.md). Such a backup is short. `erase`, `archive` and `confirm` ask the same census.

**Test.** The cases `far-9` and `stranded-receipts`, and the fail point `census-ignores-the-roll-call`.
