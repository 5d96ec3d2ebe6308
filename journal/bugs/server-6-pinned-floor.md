# server-6: one server that makes no progress keeps all from pruning

**How it showed.** A server that could send but not receive, or whose checkpoints had stopped, let every log grow to twenty times `log_bytes_max`.

**Cause.** Long logs left behind only servers that were absent or below the floor. One that stood at it, or crawled, held it down. And the root's leader always counted its own checkpoint.

**Fix.** Long logs also leave behind each server that is less than half as far above the floor as the furthest, the lowest first, while a majority and two hosts of each scope remain.
The leader may be one of them: the floor need only stay within its cut. If it still cannot rise, [an alarm says so](limits-7-overlong-log.md).

**Cost.** A server that lags by half of `log_bytes_max` may have to copy its scopes.

**Test.** The scene `one_server_that_lags_does_not_keep_the_others_from_pruning`, with the fail point `laggard-pins-the-floor`, and the tests in `crates/cluster/src/floor.rs`.
