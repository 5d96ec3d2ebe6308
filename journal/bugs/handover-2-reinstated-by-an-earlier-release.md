# handover-2: a till that 0.2.0 reinstated after the backup was excused from the roll

**Found by** the test pass over the operator's tools.

**How it showed.** The recovery ended as whole, and a refund showed without that till's sale.

**Cause.** The roll went only by the directory's list of changes, which 0.2.0 does not write.

**Fix.** A device whose revocation the restore lifts, by `cluster.toml`, is due too.

**What is left.** That release's `accept`, or a reinstatement that it followed with another revocation, leaves no trace in the directory. Waiting for every revoked device of an earlier format's backup would do, but hardly any such restore would then end with no flag. That was not built.

**Tests.** The case `handover-2`. `handover-2-accept` is expected to fail.
