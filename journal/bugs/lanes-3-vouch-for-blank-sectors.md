# lanes-3: a vouch was taken for a damaged disk, and a seat sold twice

**Found by** the test pass over the fixes of servers and readers.

**How it showed.** One synced sector near the end of each of a voter's logs read as zeros, while another voter was dead.

**Cause.** An attempt at K65 took a blank sector for a torn write. Blanks that reach the file's end always passed for that.

**Fix.** That attempt is undone. A start also checks that the seams' log is not blank where its last sync ended, and a vouch otherwise needs its flag.

**Test.** The two cases of `lanes-3`.
