# K43: a removed server stays a peer (partly fixed)

**Found by** the review of known bugs and limits.

**How it showed.** After `replace --no-wait`, or a `replace` while another server was silent, the removed server's key still opened the cluster.

**Cause.** Only the command shuts a server out, and it skipped that with `--no-wait`. With a second server silent, it cannot show that members have all that the removed one held.

**Fix.** `replace` always runs to its end. It already waited for the drain, which is the long part.

**What is left.** The two silent servers may have the only copies of a sale. Shutting one out would leave that on one disk, unasked. Hearing the removed server only for its log was worked through and not built: whatever is in a lane is merged, so the key could still write any row, the placement too, and so make itself a member. Only signatures on each batch by its second disk would tell the log that it had from one that is made up. There was no time to try that in code. `remove-server --no-wait` also shuts nothing out, and says so. The alarm stands until `shut-out`.

**Tests.** In `removed_servers`, `a_replacement_shuts_its_server_out_also_with_no_wait`. `a_server_that_is_replaced_while_another_is_silent_is_no_peer` is expected to fail.
