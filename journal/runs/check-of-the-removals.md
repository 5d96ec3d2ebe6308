# The check after five mechanisms were taken away

All of this ran on the build of e664d040, on 32 virtual cores, with no link-time optimisation.

## Records of real clients under faults

The outside checker was ported only to the deliberate breaks: the vouch's flag, `shut-out` after `replace`, the step after lost history, and the listings that `create_items` writes. One of its rules had ignored promise 22's exception for a recovery, and was mended.

| seeds | verdict |
| --- | --- |
| 910001 to 910010, no restore | All passed. |
| 910016 and 910020, with a restore | Passed. |
| 910011 to 910013 and 910017 to 910019, with a restore | Failed only by `unknown_item`, which the checker puts down to an item that the restore had lost. |
| 910014 | That, and one `LogNotPruned` alarm. It came 30 s into a standstill with a dead server during a recovery, under tiny logs. It was not traced further. |
| 910015 | That, and a recovery that needed its flag for a till. The till had really been put back 3 s before the backup. We did not find out whether the earlier release needs the flag there too. |

None showed a lost edit or a unit sold twice. The brackets on `unknown_item` were not checked one by one in these runs. In three earlier runs all 641 were true.

## `peak.toml --own-disks`

Seed 27101, in this order. Each passed its check with no violation. One or two runs are no benchmark.

| build | servers starved | tap to gate, p50; p99 | false refusals | servers' writes for each sale |
| --- | ---: | ---: | ---: | ---: |
| this one, beside three runs of the checker | 46% | 183; 657 ms | 1.05% | 7.9 kB |
| 2eb13f9b, under its own lab | 5% | 84; 159 ms | 0 | 7.2 kB |
| this one | 5% | 84; 189 ms | 0 | 8.3 kB |

## Size

Product source was meant to shrink. It grew by about 1,600 lines: the removals took less away than the fixes added, and two new crates cost 700. A search of every public item found only 300 more to delete.
