# ford-4: a finished give-up failed when it was repeated

**Found by** a model's test of the give-up's fixes.

**How it showed.** A server joined under the lost region's name, and the roll call ended by itself. The repeated `give-up-region` failed with "server 10 of that region is running".

**Cause.** Once the roll call was over, the command took any member of that name for a new loss.

**Fix.** If that region was the last to be given up, and each server that now has its name answers a call, the command says that those stay members, and reports on the earlier give-up. If any is silent, it gives a new order, as before.

**Tests.** The cases `ford-4`.
