# seats-2: stand-ins brought uses of made-up rights out of quarantine at no charge

**How it showed.** By attacking [moved-2](moved-2-stand-ins-for-dear-groups.md), in a test that counts work. Of twelve sales on made-up rights, a turn took eight if they were uploaded, and all twelve if stand-ins brought them out of quarantine.

**Cause.** Each such sale may make a loan for good, so an upload is [charged for it](cuts-9-made-up-loans.md). Quarantine makes no loan and charges nothing, and a stand-in was charged only for the runs that it rewrites.
So a tampered device that an operator had reinstated could get past the charge.

**Fix.** The charge is made wherever a use goes into a lane for its device, in the one place that uploads and stand-ins share.

**Cost.** A salvaged device whose sales in quarantine are on rights that are gone brings them out as slowly as it would upload them.

**Test.** `stand_ins_bring_uses_of_made_up_rights_out_of_quarantine_no_faster_than_they_can_be_uploaded`, in the `sync` crate's `sessions/dear_uses.rs`.
