# keeping-1: two sets of hosts could each drop a scope because the other has it

**How it showed.** By reading, while going through every place that deletes. We have not seen a scope lost this way.

**Cause.** A former host dropped a scope once two of the hosts in *its* placement reported that they had it. They might go by another placement, as when a forced root undoes a move.
If that one gave the scope to the former hosts, they could drop theirs in the same instant, on the same reasoning.

**Fix.** A report names the placement that its sender goes by, and a host counts only if that is the same. It then wants the scope, and under any later placement it counts only reports that come after this drop.

**Cost.** A former host keeps its rows while the hosts are behind. Gossip has one more field, so the format changes.

**Test.** The scene `a_former_host_keeps_a_scope_while_its_hosts_go_by_another_placement`, with the fail point `drops-for-hosts-of-another-placement`. It shows the rule, and does not stage the race.
