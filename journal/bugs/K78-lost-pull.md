# K78: amid a copy, a lost pull was repeated only after 5 to 160 minutes

**Found by** the work on [unread-2](unread-2-lost-pull-amid-a-copy.md), which left it open.

**How it showed.** In the simulator, a server that was taking a copy at 48 kbit/s lost a pull, and its log stood still.

**Cause.** Any arriving bulk might have been the answer.

**Fix.** A peer that answers a pull with bulk also says `Supplying`, on the link that carries its gossip. If that peer echoes a tick from after the pull without having said so, the pull was lost, and no bulk puts its repeat off.

**Cost.** One new message, from format 35. Before that the wait is as long as it was.
So it is, by reading, if the answer itself is lost after `Supplying`, and other bulk then never pauses for a second.

**Test.** The scene `a_lost_pull_is_soon_repeated_although_a_copy_keeps_arriving` (`lost-pull-waits-for-all-bulk`), which was expected to fail.
