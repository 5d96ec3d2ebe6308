# trust-10: an expired device was listed as enrolled

**How it showed.** A gate whose certificate had expired admitted a refunded ticket with servers in reach. `cluster devices` called it `enrolled`, and no alarm named it.

**Cause.** The list showed only operators' rulings. Expiry was worked out by a server, when the device called.

**Fix.** The console works each device's standing out from the date in its enrolment, so it also covers devices that are switched off. `expiring` is the last tenth of the life. A connected device with no enrolment is `unproven`. Each has an alarm.
A new cluster's certificates last 548 days, since a yearly festival is sometimes more than 365 days after the last.

**Test.** `expiry::a_device_in_its_box_is_listed_and_named_before_and_after_it_expires`.
