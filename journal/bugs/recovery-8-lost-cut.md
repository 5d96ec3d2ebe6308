# recovery-8: a till that saw a lost cut was never let in again

**How it showed.** Two servers were cut off with a till and died, or two disks were rolled back, or a batch was damaged in every log. The cluster became whole with no alarm. The till waited for ever, with its saved edits.

**Cause.** A session waited for its device's cut, whether or not that could still come. Only a restore let a run skip groups.

**Fix.** A cut is lost once every member serves, none has it in its log or checkpoint, and nobody writes its lane, for five timeouts on end; for fifteen if its server was removed. A member that is away keeps the device waiting.
The server raises `LostHistory`, naming the device, and tells it to start over as after a restore: a new holder, no rights, and its outbox as late groups. The same goes for a topology that no member knows.

A removed server may bring the cut after all, so late and on-time copies of a group now commute. Each leaves its marks, and only the first is merged. An on-time write does not undo a later, late one.
A late spend of a missing right raised `DoubleSpend`, until [stranded-1](stranded-1-honest-till-spent-twice.md). It is also kept in a row of its own, from which the right takes it over if it comes.

We rejected uploading the outbox under a new run, which merges it twice if the cut comes, and filling the gap with stand-ins, which gives a dot two meanings.

**Cost.** The format changes: one more message to devices, and more in a status. The device's rights are stranded until an operator releases them. What it had seen in the lost cut stayed lost, until [lostcut-4](lostcut-4-sold-in-a-lost-cut.md).
The units of a lost grant that its outbox sold [come off sale](lostcut-2-lost-grant.md). A replacement counts [even if it comes before its version](lostcut-5-removal-before-its-version.md).
A second copy of the device that has not started over may count a late group's additions twice until it has uploaded that group.

**Tests.** The traces `lost-cut-is-given-up` and `lost-cut-comes-after-all`; `a_cut_that_was_given_up_and_comes_after_all_merges_once_and_alike` in the store; and on real processes, `no_group_is_late_in_a_cluster_that_was_never_restored_without_an_alarm_that_names_its_device`.
The fail points are `lost-cut-is-awaited`, `cut-of-absent-server-is-lost` and `late-group-merged-again`. No seed loses two disks at once, so any that tells a device to start over, or names an honest one, fails.
