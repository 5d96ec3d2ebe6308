# uploads-6: a late stand-in lost the earlier groups in quarantine

**How it showed.** Three groups of a run were in quarantine. The device was reinstated, and sent a stand-in for the third, as late. The first two were then neither merged nor listed, and counted as repeats when they came again.
It takes a lost cut and a salvage, or a tampered device that an operator has reinstated.

**Cause.** A stand-in [brings its group out of quarantine](uncovered-3-stand-in-hides-quarantine.md) as it was kept, which is as late only after a restore. So it moved its run's mark over the groups that a late run may skip.

**Fix.** The group is late if its stand-in is.

**Cost.** None.

**Test.** `a_late_stand_in_hides_no_earlier_group_that_is_in_quarantine`, in [the process tests](../../testing/system/delivery.rs).
