# hostile-3: three more ways to take stock off sale with no alarm

Each went round [security-3](security-3-spent-on-nothing.md)'s alarm. The tests are in `off_sale::`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A till used one unit of a right, and said that it had nothing left. The rest counted as sold. | A seam takes the holder's word, and the audit looked only at spent units. | The audit compares a closed loan with its right (`audit/closings.rs`). `release` frees the units. | `a_loan_that_is_closed…` |
| After a restore, a till spent rights from before it on nothing. | Those were not judged, for fear that their orders were lost. | They are judged. A backup is of one cut, so a spend and its order are lost together or not at all. `release --unordered` makes the units frozen again. | `units_from_before_a_restore…` |
| A supervisor ended another's sale, and sent no refund. | Any order, ended or not, accounted for its units. | The audit names it, unless some seam still has a refund to act on (`audit/endings.rs`). | `a_line_that_is_ended…`, and for the honest `a_refund_that_waits_for_its_seam…` |

**Not chosen.** A server could refuse a closing that leaves units unspent. But a salvaged till can send one honestly, and its outbox would be stuck.

**What is left.** Such a till is now named, with advice to leave it. If two devices have ended parts of one line, both are named. A device that has also left a ticket valid at the gates is named only for that. No command frees the units of an ended line. See also [hostile-5](hostile-5-sold-to-nobody.md).

**The cost.** The audit also reads the loans of rights that are partly used, and of lines that have ended.
