# Claims that outlive their customers

## A right that arrives after its device has gone

**Problem.** A run on 8 machines [leaked 12 units](../runs/full-size-again.md). A slow slice's claim was passed on to the root, both granted it, and the device ended its shift between the two grants.
Not passing top-ups on closed only that one way in. Any claim can be granted late: its basket was refused on another line, or timed out, or it was sent again to a second server.

**Options.** The last was built. The others were reasoned about.

1. *Wait until every claim is answered.* A claim that two seams have gets two answers, and the device cannot know that.
2. *Wait for as long as a desk pursues a claim.* That is a timeout, and a paused server outlasts it.
3. *The home's seam hands late rights back for the device.* It needs no waiting. But a seam would then use a right, which today only its holder can, and every new leader would have to look for such rights.
4. *Cancel the claims.* Each seam notes the first claim of the next shift, refuses earlier ones, and answers with an empty right. Cuts keep a seam's decisions in order, so that right comes after all its grants.

**Choice: 4.** It frees nothing, so it cannot oversell. A seam test and a device test replay the leak, and the simulator checks that no grant follows a cancellation.

**What it costs.** One more read for each claim, and two small rows for each holder and seam. The receipt of `end_shift`, and a `sync` after it, now wait for the seams of the device's home and of the root.
They also wait for the *other* sites that it has claimed from, which it at first [forgot at a restart](../bugs/blind-3-shift-forgets-other-sites.md). A seam that is being overruled can still grant a claim late.

## A leader that is behind

**Problem.** A leader took claims in order, however old. Once it was 5 s behind, every grant went to a customer who had left, and cost it a return too. Returns came first, and could fill a whole decision.

**Choice.** It drops what its desk has given up, takes the newest first once the oldest has waited half a second, and leaves claims half of each decision. Dropping alone is not enough:
the queue then settles at 5 s, and customers wait 4. In the seam's test with twice the claims that it can decide, every grant now reaches a customer who is still waiting.

**What we don't know.** We built this because past sales all but stopped for half a minute in two set-ups at full size. The logs of one rule out an election, and the root's leader had no slow turn during the stall.
It began as the first loaders ended their shifts, which floods the root with returns and notices. That fits returns crowding out claims. It also fits the root's lane being slow to reach 29 servers, which nothing here cures.
No run at that size has been made since.
