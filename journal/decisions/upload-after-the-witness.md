# A sale is uploaded between its two syncs

**The problem.** With 10 ms syncs, tap to gate had a median of 76 to 81 ms against a limit of 70. On one site a held sale spent 23 ms at the till, 32 on its way to a receipt, and 17 from there to the gate. We took the floor to be 53.

| option | gains | costs |
| --- | --- | --- |
| a 7 ms beat with 18 ms cuts | reached 70 in an earlier run | a third more syncs at gates, and more wake-ups at servers |
| [one sync for a sale](one-sync-for-a-sale.md) | 10 ms | a confirmed sale, if the witness is lost after a power cut |
| **upload during the second sync** | 10 ms | a wake-up at the till, and the case below |

**Why that is safe.** The first sync puts the sale in the witness, and an open completes the journal from there. So no power cut takes the sale back. The second sync is against the loss of the witness, and a till that has lost it sells none of its rights again.
The answer and the till's own view still wait for both syncs, and a receipt that comes first is announced after the answer.

**What it gains by itself.** One site of 420 devices at 700 actions a second for 30 s, with own disks on eight cores of a busy machine, and one seed.

| | before | after |
| --- | ---: | ---: |
| tap to gate, p50, ms | 73.9; 74.6 | 63.9; 64.7 |
| p99 | 121; 122 | 114; 119 |
| at the till, p50 | 22.8; 23.0 | 22.8; 23.0 |
| all tills' cores | 1.13; 1.20 | 1.24; 1.16 |

**What it costs.** If a power cut or a disk error loses the second sync, *and* the witness is lost before the next open, the servers may have a sale that the till lacks and never answered.
That till says `restored`, and is like one that was restored from a backup taken just before the sale: a retry sells again, from other units, and its own takings lack the first sale.

**What was guessed wrong.**
- The floor assumed that the upload follows both syncs. It is 43 ms.
- At first the upload began before the journal was even written, so a mere kill with a lost witness had that cost too. A check from outside found it. The journal is now written first, and only its sync is not awaited.
- The simulator's extra draw moved every scene's timing, and one scene then found [a false refusal](../bugs/guards-1-last-units-of-a-slice.md) that had been there before.

**Undone.** See [K17](../bugs/K17-uploaded-before-its-last-sync.md).
