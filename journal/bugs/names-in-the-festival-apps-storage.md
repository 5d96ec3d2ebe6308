# The festival app kept names where no erasure reached

A till saved its whole step in `localStorage` and IndexedDB, so that a reload could go on from it. That had the basket's name, a transfer's, and all of an order that was open.

**Deleting the values would not do.** A browser's files keep what was replaced until it compacts them.

**Nor would dropping the name.** A card sale that is reloaded is reserved again, and would then have no buyer.

**The fix.** The step is saved with no names, and an open order is read again from the device. A sale or a transfer that is under way keeps its one name in a private file, which is deleted once the next step is on disk. A memo would have suited, but the TypeScript SDK's have no value, and need a group.

**Left.** A name that is typed at the counter does not outlive a reload. A till that is closed in the middle of a sale keeps that name until the sale is finished.

**Tests.** `names.test.ts` searches every file of the browser's profile after an erasure.
