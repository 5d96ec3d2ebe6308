# One new format for 0.5.0

**The problem.** A give-up must know which homes a lost server had hosted, and which acceptances it had begun. A census must be able to say that a roll call or a recovery is open. Release 0.4.0 can read neither.

**Options.** Each fix could have had a format of its own, or gone without by doubting more. Several formats would each need an upgrade, a roll-back and golden files. Doubting more is what a cluster does until it is finalized: its give-up lists every revoked device, and so needs the flag.

**The choice.** Format 37 was begun before any fix, so that each could say what it does on both sides of `finalize`. Most fixes need nothing new, and hold as soon as a server runs this release. Clusters of 35 and 36 both upgrade while they sell, and `scripts/test` runs both.

**What the fixes cost in availability.** Each bug's entry has its own. The largest are these:

- `sold_out`, and the decline of another scope's pending sale, need [a census](one-rule-says-all.md). Two silent servers end them.
- A site has [five copies](keepers.md), and not four.
- An import needs a leader at the root, and a copied gateway needs an operator's word.
- A recovery needs its flag for a revoked till that was never released.
- SQL tables are built again after every kill.

None of the costs in time has been measured against 0.4.0 on a quiet machine.
