# seeds-7: three fresh seeds end with a seam that has no leader (open)

**How it shows.** At `8e4fc93`, the seeds 1047110573, 3047110161 and 6047110379 break "work goes on", of 700 fresh ones in each theme. No seed lost an edit or sold a unit twice.
In each, every server is present and serving, and yet some voters of a seam wait: the root's in the first two, and a site's in the third. That seam has been moved or forced. In the first two, a voter's disk is empty.

**Cause.** Not diagnosed. That is about one seed in 3,000, where it was one in 10,000, so the fixes may have brought it. The first to suspect are those to the restart rule: recovery-1, limits-4 and forcing-4. See also [keeping-5](keeping-5-founders-never-met.md).

**No fix has been tried yet.** A seed names another run once any timing changes, so replay these at `8e4fc93`, and tell their story as a scene.

**Test.** `seams_are_led_again_in_the_seeds_that_are_known_to_stall` in `testing/sim/tests/seeds.rs`, which is expected to fail.
