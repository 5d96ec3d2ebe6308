# third-2: a pending sale never got past a slow site's slice

**How it showed.** Found by attacking the fix of [voters-1](voters-1-slow-last-units.md), and shown by a scene. A pending sale was for more than its site's slice had, and the root had plenty.
The site's seam was busy, and each of its commits took over five seconds. The sale stayed pending for as long as that lasted. Nothing was lost or sold twice.

**Cause.** The slice's "none now" waited for the decisions under way to commit, as a refusal that ends a pending sale must. The claim then went on to the root with no time left, and was dropped.
The till heard only `unavailable`, so it never learnt to wait longer.

**Fix.** A slice's refusal ends nothing, so it waits for no commit. Its other refusals never did.

**Cost.** None.

**Test.** The scene `a_pending_sale_gets_past_a_slice_whose_commits_outlast_its_claims`, with the fail point `slice-refusal-awaits-a-commit`.
