# Who keeps a scope

**The problem.** Four functions said who should have a scope, and disagreed about far copies. `kept_by` and `duties` left them out. `wanted` had the first far host, and the second
only while its log was half full. `is_safe_elsewhere` asked only the hosts. Tests on real processes lost a site in four ways by that: far-3, far-7, class-2 and platter-1.

**The choice.** [`Keepers`](../../crates/cluster/src/keepers.rs) names the hosts, the servers in transit, both far hosts, and the far hosts that will follow once every draining server has left.
Copying, dropping, removing, restoring and `repaired` all go by it. Nothing new is sent or stored, so it needs no format. It therefore also holds at format 35, where far hosts keep scopes but park nothing.

| option | why not |
| --- | --- |
| Have the second far host copy once the hosts fall silent | The copy takes minutes for a large site, and the first parked receipt is due in 5 s. |
| Refuse to remove a far host only while its scope's hosts are below the floor | The region can be lost a moment after the removal, with the next copy half made. |
| Put the far hosts in the placement, and move them like hosts | Devices derive them from the topology, so it needs a new format and a second steward. |
| Let a removal wait for both successors, always | No dead far host could be replaced while a second was dead. A silent successor is waited for only if the leaver runs and the hosts do not serve. |

## What the fifth copy costs

Counted in the simulator, with nine servers in three regions, after 3,000 sales of 200 bytes at one site. Server 6 keeps nothing of that site, as the second far host used not to.

| server | groups merged | state, in bytes | log, in bytes |
| --- | --- | --- | --- |
| a host | 3,004 | 992,292 | 605,295 |
| the first far host | 3,004 | 921,670 | 605,295 |
| the second far host | 3,004 | 919,446 | 605,295 |
| server 6 | 4 | 23,734 | 605,295 |

So a site's sale is merged and stored five times and not four, which is a quarter more for the cluster. No more crosses any link, since every server already logs every batch.
An upgrade copies each such scope once. The time that this costs was not measured.

## Skipping in turn

far-2 is the same mistake in the log: all three hosts gave up their rows for copies that did not exist yet.

The fix that was first suggested was to fetch spares, and to skip once they are whole. It was not built. A spare's cut is beyond the floor, so the host still needs the log between the two
after its skip, over the same uplink. Skipping to the spare's cut would have the log acknowledge batches that it lacks.

So [one host goes ahead](../../crates/log/src/turns.rs), and the others follow it over the site's own network. The uplink also carries one copy in place of three.

Two things were guessed wrong at first. The hosts that wait took the one that had gone ahead for a dead end, and raised that alarm. And judging it by its gossip was not enough, since that is half a second old
when it skips, so they go by its answer to their pull.

## What is left

- If the floor has passed both far hosts, because their region was down, and the site's own region is lost before they have copied it, it takes a restore.
- A new far host parks nothing until it has the scope.
- Beside programs of 0.4.0, a second far host or a successor that is old makes no copy. Former keepers then stay, and a far host's removal waits, until the upgrade reaches that server.
