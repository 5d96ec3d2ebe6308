# guards-2: a scene was loosened when it met "none now" with every unit free

**How it showed.** The scene of forced books once sold 80 passes and then the other 320. That order was refused, but the scene never looked at the answer, and failed later for want of a page.
It was then changed to sell an item that the till had never sold, and stopped forcing a seam that has `given-back` pages.

**Cause.** [promises-2](promises-2-own-top-up.md), which also has the fix and its cost.

**Tests.** Every sale in `scenes/books.rs` now checks its answer. The old scene is back as `a_finely_split_slice_stays_whole_when_both_its_seams_are_forced`, with its voters stopped before each force.
