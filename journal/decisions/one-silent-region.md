# What a silent region may hold up

**The problem.** A weekend's drills cut off one region of several, and four things stopped elsewhere. `set_item` built a stock report, which reads every site. The steward put two of the root's voters in one region.
An end of shift waited for the root and every stock scope, and so did every later `sync`. New items were hashed to the dead stock scope. Each has its cases in `testing/cases/test_outages.py`.

## Reports

- *Answer with what is there.* A silent site's slice would show as free, and a program of the last release would believe it.
- *Read an old copy at a far host.* That has true, older figures, but needs a new kind of read, and is still not whole.
- **A report fails unless it is asked to be partial.** Then it names the silent scopes, and moves their units from `free` to `unknown`. The hosts' summaries have only the union of all slices, and their encoding is permanent, so the deals are read again, and only during an outage.

## The root's voters

Replacing a silent voter from a region that has one already would survive one more dead server, but nothing would move the voter back. Spreading them again by itself would overrule an operator who chose the hosts.
So **spread hosts stay spread**: with no spare in a region of its own, the silent voter keeps its place until it is drained.

## New items

A silent site is dealt none of a new item. Its keeper is still picked by the name's hash alone.

**Passing over a silent keeper was built (`8919991c`), and undone.** We guessed that nothing but the listing depended on the hash. But both sides of a forced root can create one item, and each side hears other scopes. The item then had two keepers, also after the sides had met: a second test sold eight tickets for four seats, with no alarm. With one keeper it sold none twice.
The same could happen if the two sides differ in their stock scopes, which was not tried. A safe design needs the merge of a force to notice two keepers, and freeze the item. [Another was found later](detours.md).

## The end of a shift

Promise 53 needs the word of every seam that may have a claim. The question is which those are.

- *Save each item's name before its first claim,* as for other sites. That puts a disk sync on the path of most claims for seats.
- *Let the home hand late rights back in the device's place.* No other seam would then be needed. But a pending sale may be using such a right, so it takes a new rule on both sides, and a new format. It was not built, and is the way to close the rest of K74.
- **Keep the names in memory, and save them at a close.** The record has its run's number, so a crash, or a run of an older release, makes it void with no write. If a seam has not answered in a second, the device reads the items' listings, and stops waiting for those that keep none of them.

That alone would leave a till that has sold one of the tour's items without `sync` for the whole outage. But `sync` waits for the end of a shift only so that the device can be put away, and a device that asks for stock again is not. So it then stops waiting, and the cancellation goes on behind it.
