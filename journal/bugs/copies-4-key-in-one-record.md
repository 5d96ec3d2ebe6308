# copies-4: one flipped bit destroyed both copies of a till's key, and stranded its whole outbox

**How it showed.** In the outside check. A till sells twenty units offline and is killed, and one bit is flipped. All the sales are intact in its journal, and none arrives.

- In `device.db`, 102 of 120 flips made the salvage fail for lack of the key.
- In the journal of the run that enrolled, the salvage went back to the record from before the enrolment, and the device asked for a token.
- Given a new one, it enrolled as another device with the old outbox. Servers refused that for ever, and with it every later sale.

**Cause.** The [second copy of the key](../decisions/device-damage.md) is in another block only if the database has over 8 KiB, and both copies were in one record of the journal. An enrolment did not look at the outbox.

**Fix.** Each open makes sure that [a file of its own](../../crates/device-store/src/spare.rs) has the key too. A salvage takes the first of the three copies that has an enrolment. A move removes that file before it changes the key.
And a directory that has groups takes no token but that of the device which made them.

**Cost.** One more file of a few kilobytes, `device.key`, which is as secret as the database. An open reads it, and the first writes it with a sync. If that fails the device opens all the same, and tries again at the next open.

**Tests.** In `crates/device/tests/on_disk.rs`, `no_one_harm_parts_a_tills_sales_from_its_key` and `a_till_that_has_lost_its_enrolment_does_not_enrol_as_another_with_its_sales`. `battered::` no longer excuses a lost key.
