# What servers refuse, and why no honest device meets it

A server that refuses one saved group refuses all that follow it, for ever, while the till goes on selling. Skipping the group is no cure, since later ones would show without their cause.
So the rule is: **whatever an honest library saves, servers take.** A limit that a device cannot check for itself may slow it or raise an alarm, and never refuses it.

This is every way in which an upload ends a connection. The simulator also fails any run in which a server rejects an honest device, and the tests are in `delivery` and `outboxes` unless another is named.

| a server refuses | an honest device cannot meet it, because | test |
| --- | --- | --- |
| a frame over 2 MiB, or over 256 groups | an upload ends at 16 KiB and one more group, within its window | `the_largest_group_and_a_backlog…` |
| more than 256 groups or 1 MiB without a receipt | it counts the same bytes. What a stand-in brings out of quarantine is charged, and not counted | `a_stand_in_brings_its_group…` |
| over 8 MiB waiting for credit | a full window of the smallest edits counts for under 6 | by arithmetic only |
| 30 s of silence | part of a frame counts: [server-7](../bugs/server-7-thin-uplink.md) | `a_device_is_told_to_go_on_waiting…` |
| an upload before the welcome, or with no group | it sends neither | the simulator |
| a run that was not named, or over 1,024 named | it greets again: [uncovered-8](../bugs/uncovered-8-barred-many-runs.md) | `a_revoked_device_delivers_any_number…` |
| a group before the one that it follows, or twice on a connection | it goes in order from its last cut, which the server has. A salvage fills the gaps, and late runs may skip | `a_salvaged_and_revoked_device…`, `more_late_runs…` |
| a group's size, edits, dots, keys, values or system keys | the library calls the same `check_edits` | `bad_input::a_device_rejects_a_bad_group_before_saving_it` |
| an unknown scope | a server that knows an earlier topology keeps it waiting, and no scope is ever removed. But see below | the simulator |
| what the role forbids | each edit goes by any edition that the device can have known: [uncovered-6](../bugs/uncovered-6-edition-after-restore.md), [uploads-1](../bugs/uploads-1-lost-edition.md), [uploads-2](../bugs/uploads-2-mixed-editions.md) | four tests of editions |
| a second creation of a key by one run | the library remembers what its run has created. Other runs' versions do not count: [device-1](../bugs/device-1-seventeenth-creation.md) | `a_key_that_many_have_created…` |
| one right used twice in a group, a use of no units, a return that says nothing | the wallet makes one use of each right, and no empty one | the simulator |
| units that were never granted to it | its rights came in a cut that the server includes. A salvaged device [waits for that too](../bugs/uncovered-5-salvage-in-partition.md). A right that was retired or lost is taken on trust, [also from a salvaged device](../bugs/uploads-4-salvage-and-lost-cut.md) | `releasing::a_lost_devices_units…` |
| rights granted in too many runs | the library counts the same `GrantedRuns` | `tampering::no_small_group…`, for the server |
| uses split into too many runs | the library counts the same `Scatter`: [device-2](../bugs/device-2-scattered-seat-maps.md). What other copies of it have used raises an alarm, but see below | four tests of runs, and three of copies |
| another group under a merged dot | no run's id is used twice. A stand-in is no forgery, either way round: [device-15](../bugs/device-15-salvaged-forger.md). Nor is a group that was accepted after a restore: [uncovered-4](../bugs/uncovered-4-quarantine-across-restore.md) | three tests of forgers |
| anything from a discarded device | that is the operator's decision, and final | |

A late run is no longer refused in a cluster that was never restored, since [a cut can be lost](../bugs/recovery-8-lost-cut.md). It raises an alarm.
There is no longer a limit on a device's runs in quarantine: [security-1](../bugs/security-1-quarantine-freeze.md).

## What is left

These were found by reading, and each needs an operator to have lost something first.

- A restore from a `cluster.toml` that lacks a scope or an edition which a device has saved under. The device shows the authority's signature of what is missing, and is refused only until a lost scope has been made again: [uploads-12](../bugs/uploads-12-edition-lost-twice.md).
- Copies of a device that were restored *with their witness* use the same rights. Their uses together can be more scattered than any of them knows. A group that would rewrite over 524,288 runs of units is refused until its most scattered rights are written off, which the server does by itself: [last-2](../bugs/last-2-scattered-by-twins.md).
