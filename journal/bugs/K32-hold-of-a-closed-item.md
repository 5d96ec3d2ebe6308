# K32: a hold of a closed item said `none_now`

**Found by** an earlier test pass on the box office.

**How it showed.** `hold` of a closed item was refused as `none_now`.

**Cause.** The seam answered holds as it does top-ups. And only `Till::sell` read a seam's `not_allowed` as `closed`.

**Fix.** The seam refuses a hold as it does a sale. The wallet turns `not_allowed` into `closed` for every claim that its role allows, so `spend`, `reserve`, `hold` and settlements all say so.

**Left.** A withdrawn seat is [still `none_now`](K32-withdrawn-seat.md). That is true by promise 47, and the till is told to offer the seat again when it is put back. `closed` would say that the whole item is.

**Tests.** Its case in `testing/cases/test_stock.py`, and `a_seam_that_does_not_allow_what_the_role_does_has_closed_the_item` in `own_units.rs` of the scripted device tests.
