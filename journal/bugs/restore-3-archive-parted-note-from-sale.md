# restore-3: an archive parted a note from its sale

**Found by.** The test pass on restores.

**How it showed.** A note that named its sale without the stamp was missing from the archive's export, and `erase` left it in the file.

**Cause.** The archiver writes a page's loose notes after all its sales, often in another lot. Both readers looked only next to the sale.

**Fix.** The readers were mended, since files with that order exist. An export first collects the loose notes, and gives each out with its sale, which costs a second reading of the file. `erase` gathers a sale's rows from the whole file.

**Test.** `scripts/test-cases restore-3`.
