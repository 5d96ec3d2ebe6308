# Changes that made a check easier to pass

**Problem.** Four changes altered a check after a run went badly. Three were then reviewed by someone who had not written them, by reading alone.

| change | why it was made | outcome |
| --- | --- | --- |
| `1748414`: a unit granted to a waiting customer counts as sold | A best-seller was "held by others" for ever, so tills kept offering it. In one run over half of all sales were refused. | **Reverted.** The unit can come back unsold, after other tills have stopped offering it. `false_refusals` cannot see sales that nobody asks for. [The seam now finds out](selling-out.md). |
| `17b03df`: the simulated operator forces a seam again if a voter was removed after a rash force | Seed 59046 stalled, 1 in 102,300. | **Reverted.** The excuse covered any seam, and could hide a bug in removal. [The stall is now fixed](forcing-a-site.md). |
| `c10350e`: the lab tries a final read three times | Two reads failed in one run of `offline.toml`. | **Reverted**, as plainly looser. Such a run is again "not proven". [A cause has since been found](../runs/random-faults.md#final-reads-that-failed). |
| `ed9ecbb`: no rash force of a site that may have a slice | Seed 21478 sold units twice, which the runbook says that forcing may do. | Kept at first, since the test was wrong. But over 35% of plans then never forced rashly. [Its replacement](forcing-a-site.md) found that this had hidden real bugs. |

**Wrong guess.** We took "as good as sold" for sold, because it cured a figure.

## Once more: the gateway's first event

The audit saw a stream's first event lack a refund that had just been answered, once in some 700. We reworded the promise, and `4352782` let the check allow 250 ms. A reviewer found that less strict, and it was.
That commit is reverted. A new stream now asks the recorder to take in what is pending, and waits for it, which costs it some 20 ms and two syncs of the feed.
At first each new stream waited for a turn of its own, and the recorder drew lots between that and its ordinary work. They now go first, and together.
