# K8: restoring set-aside rows shows halves of groups

**Found by** a review of the known issues, which listed it with no test.

**How it showed.** A group edited a site and the root while the site's last host was away. After a restore from that host's old rows, only the root had it.

**Cause.** That backup is not one cut.

**Fix.** None was found. The site's half is on no server, since the logs are pruned. The other half cannot be taken out, since a counter does not say who added to it and a replaced value is gone. The recovery does wait for the group's device, whose upload makes it whole.

**What is left.** The group stays torn if that device is given up or has dropped it, and at `--go-back`.

**Tests.** `a_till_makes_whole_the_group_that_old_rows_had_torn`. `old_rows_tear_no_group_of_a_till_that_stays_away` is expected to fail.
