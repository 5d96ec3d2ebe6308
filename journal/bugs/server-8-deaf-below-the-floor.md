# server-8: a server that had been deaf stayed isolated for good

**How it showed.** Under random faults with small logs, a server could send but not hear for six seconds. It stayed `isolated` for the 150 s after the healing, with all its links up, until it was restarted. Nothing was lost.

**Cause.** It had sealed the 64 batches that may be unacknowledged. Its peers stored them, their acknowledgements were lost, and the floor then passed them. Gossip stands in for a lost acknowledgement, but left out lanes that stand at the floor.
A 65th batch would have been acknowledged, and could not be sealed.

**Fix.** Gossip always says how much of the receiver's own lane the sender has on disk.

**Cost.** At most one more position in a message of gossip.

**Test.** The scene `a_server_that_was_deaf_while_the_floor_passed_its_batches_serves_again`, with the fail point `floor-hides-acknowledgement`.
