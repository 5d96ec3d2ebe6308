# disks-11: a catalog of 0.1.0 could not be imported again

**Found by** the test pass on disks.

**How it showed.** The whole file was refused, since an item "already exists with other stock".

**Cause.** Release 0.1.0 kept empty rows and each label's spelling, and took a line break for a space. So the same line now makes another seat map.

**Fix.** When a seam refuses a seated item, the importer reads the stored map. It passes over the item if that is what 0.1.0 made of this line. This needs nothing of servers, so it works while they are old.

**Tests.** The case `disks-11`.
