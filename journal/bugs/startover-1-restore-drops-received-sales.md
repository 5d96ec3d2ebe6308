# startover-1: a restore made sound tills throw away received sales

**How it showed.** A till sold ten seats after the backup, and synced. After `seamline restore` none came back, their seats were frozen for the operator to release, and no alarm was raised.

**Cause.** A device put its kept groups back into its outbox only after a lost cut. After a restore it deleted them.

**Fix.** There is [one way to start over](../decisions/one-way-to-start-over.md), and going back in time takes `--go-back`.

**Tests.** `starting_over::` on processes and in the device's scripted tests. The simulator's disasters now require every saved group to arrive, unless the operator went back.
