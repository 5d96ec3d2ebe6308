# mesa-9: a give-up after a `replace` in its region stopped every site

**Found by** a model's test of late and parked groups.

**How it showed.** The operator replaced one of a silent region's servers, and later gave the region up. A till that had seen that server's last cut then opened a doubt.

**Cause.** The placement forgets a removed server's region, so that server was no part of the loss.

**Fix.** Each server's own row names its region. A give-up also shuts out the removed servers of that region that are still heard, and calls the roll of their homes. It is refused while one runs.

**Test.** The case `mesa-9`.
