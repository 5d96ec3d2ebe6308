# locks-3: an erasure missed a name with a surname in capitals

**Found by** the test pass over the fixes of access.

**How it showed.** `Ayşe Yıldız` did not match `Ayşe YILDIZ`, nor `ipek` `İpek`.

**Cause.** The fix of sheets-7 judged a whole name as capitals or not.

**Fix.** It judges each word.

**Tests.** The case `locks-3`.
