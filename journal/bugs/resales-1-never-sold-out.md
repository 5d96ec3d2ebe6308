# resales-1: a best-seller said "none now" for a minute after it had sold out

At full size, false refusals were 1.7%, against a limit of 1%. The tour's best-seller ran out after 5 s. Its refunds were then sold again, up to 300 a second, so some loan was always open, and the books never showed every unit sold.
On one machine of devices, 1,157 customers for it heard "none now" in the next 25 s, and none heard "sold out". So the tills kept the item, and turned away 2,175 more. With some refund always unsold, those refusals count as false.

A router then waited for such an item to sell through. That gave wrong answers, and [was taken out](../decisions/selling-through.md#taken-out). The tests are in `crates/seam/src/tests/resales.rs`.
