# A new leader counts loans within a budget

**The problem.** Each item's first claim at a new leader read all its open loans and their rights. With 3.3 million past sales and 5,000 a second, its early turns took 0.3 to 1 s each, and a sale was held for 4 to 5 s.

| option | |
| --- | --- |
| **Count by pages, under a budget, and grant meanwhile** | Chosen. Only sharing needs the count. It serves a lead that goes back, too. |
| Hand the lead back only to a server that has counted | It does nothing for a death, and followers would need tallies. Not built. |
| Never count, and go by what each till says in its next top-up | A quiet till says nothing, and its units are the ones to trim. Not built. |

Until an item is counted, tills get what they ask for if that is a quarter of the free units at most. Nothing is trimmed, dealt or reported. Scarce items are counted first.

**Measured** with 5,000 sales a second from 256 tills, the open loans of 512 earlier ones, and about 100,000 past sales, on eight cores with disks in memory. Two kills each. The budget was then four times as quick, with the same bound on a turn.

| | before | after |
| --- | ---: | ---: |
| a new leader's slow turn, after a kill | 144, 193 ms | none over 50; 75 |
| the same as the lead goes back | 119, 72 | none over 50 |
| the longest sale, at a kill | 779, 1,192 | 767, 899 |
| the same as the server comes back and leads | 232, 198 | 253, 124 |

So at this size the counting was not most of the wait. The large history was not run again. Nor was `doors-open.toml`. Cut down to 600 devices and no past, its fault window was 455 ms before this change.

**Still unbounded.** The audit of a force ([cuts-9](../bugs/cuts-9-made-up-loans.md)). A recall reads all of one item's open loans. A new leader lists all waiting returns at once, and after a force all items.
