# security-1: a revoked device froze its site's hosts

**How it showed.** It uploaded one group from each of 600,000 runs. Every look at the console or the alarms then took each host 10 s in one turn, even after the device was discarded.

**Cause.** A listing read the first group of every run. So did `accept` and `release`.

**Fix.** A listing reads a small index row, and not the group. No call goes through more than 1,024 runs of one device: the console sees that many, the commands ask page by page, a release goes on from where its last call stopped, and `accept` looks up just its own run.

The first attempt refused a device's 1,025th run in quarantine, for all its life. An honest device can have that many, and cannot know how many it has there.

**Cost.** One more row for each group in quarantine, and one more call. The rows are never removed. The console at first [missed the runs](uploads-5-quarantine-unseen.md) behind 1,024 that were merged.

**Test.** `a_revoked_device_delivers_any_number_of_runs_and_no_listing_goes_through_them_all`, in [the scenes](../../testing/sim/src/scenes/outboxes.rs).
