# mesa-3: a device that enrolled in a region's last moments was on no roll

**Found by** a model's test of late and parked groups.

**How it showed.** A desk enrolled and sold while its region's uplink was down, and parked a refund after the loss. `give-up-region` listed nobody, and the refund showed alone. With two such devices and nothing parked, the same happened when the one that had refunded called first.

**Cause.** The roll was the surviving enrolments.

**Fix.** A device that is found to have seen a lost cut is on the roll, and starts over only once the root says so. A courier's greeting for its parked groups counts too. If the roll call has ended without it and with no flag, the roll is called again. That device is then listed as a stranger, just as if it had called in time, and the operator's flag merges the groups of all who have called.

**A wrong guess.** The roll also listed every device with parked rows. Its fail point survived, since the courier's greeting does that already, so it was removed.

**Cost.** One such device needs the flag, and until then the cluster is in a roll call.

**What is left.** Before any of them has called, nothing can know of such devices. An item that is created again meanwhile can sell their seats twice.

**Tests.** The cases `mesa-3`. `a_stranger_that_has_parked_is_waited_for` and `a_stranger_that_calls_late_has_the_roll_called_again`, the second with its fail point.
