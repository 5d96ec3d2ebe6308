# Trying to break the fixes to devices, gates, gateways and the operator's tools

A model that had not written them read these fixes, and tried them on real processes. It found two regressions: [latch-1](../bugs/latch-1-sale-behind-a-query.md) and [latch-2](../bugs/latch-2-importer-that-never-enrolled.md).

## What held

| tried | result |
| --- | --- |
| 3,641 runs of a till, by 0.4.0 and this build in turn, ended by a close or by a kill at a random sync, rename or write. Files had creation times, had none, or were on a file system that is not checked. | None passed for a restore. Its 2,969 sales had different units, and SQL had them all. |
| 948 queries among commits, with closes and kills | Each was the sum at its place. |
| An erasure at a running, closed or killed till, also where its marker newly bears the witness | No file kept the name. |
| 254 random transfers, refunds and upgrades, at a desk with hints and one without | Answers and reprints were equal. |
| A gateway that was killed as it started, rolled back, restored, reinstated, and under a restore of its cluster | Keys kept their answers. Each copy asked once, and the original never. |
| A reinstated till, with each host down in turn | It sold within a second. |
| A kept importer that was revoked, later than the backup, or had a server down | The import ended it, and went on. |

## Not tried

Real power cuts and full disks were not tried. The fixes to the SDKs, pages, restores under a new key and recoveries were only read.

- Each import now has a new device, so one at a lagging host may not see the currencies of the import before it.
- A gate's time for a scan grows with the scans of that order. After 2,400 tickets of one order, offline, it took 70 ms of CPU, and 46 ms in 0.4.0.

## The second reading

No test of these fixes is looser without cause.

- `gateway_keys.rs`, `sibling_gateways.rs` and the audit's `old_disk` add the operator's step, and keep their assertions. They would pass if no copy asked, which `money-2` covers.
- The scenes of hints now age them by catching up, keep every assertion, and add two.
- `reinstated.rs` answers a census before it sells, and gained a test of one that fails.
- `test_new_root_key.py` names the flag that it used to guess, and `test_restoring_tools.py` now really kills its till.
- `census-2` lost its reinstatement, since no importer is kept. It now needs the next import to work at once.
