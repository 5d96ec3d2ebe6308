# security-3: a stolen till spent all the stock on nothing

**How it showed.** A till with the unmodified binary spent 50,000 seats in 8 s and wrote no order. Customers were told `sold_out`. There was no alarm, and after `revoke`, `discard` and `release` no seat was back.

**The cause.** `units_max` counts only unsold units. The audit went from a ticket to its stock, and never the other way. `release` freed only what was unspent.

**The fix.** The audit has the reverse link (`console/src/audit/unordered.rs`). Units that a ticket seller has spent, that no order names, and that are still out on their loan raise **stock without order**.
`cluster release DEVICE --unordered` refunds just those units of a discarded device.

- An honest sale spends and orders in one group. The rights are read first, and the orders only from cuts that include those, which each host checks itself. So a partition, a lagging host or a quarantine can delay the
  verdict, and cannot change it. A supervisor's orders may be at any site, so it is judged only while every scope can be read.
- Only roles that can write nothing but the books are judged, since any other app may keep its sales elsewhere.
- The way back is the ordinary refund, which names its grant. A repeat frees nothing, also after the unit has a new buyer. It needs a flag of its own: if somebody has removed a till's real orders, their units look the same.

**What is left.** The theft is found, and not prevented. A thief who also writes orders raises no alarm, since nothing tells those from real ones. An export lists them, and a supervisor refunds them.
That is [hostile-5](hostile-5-sold-to-nobody.md). Three other ways round the alarm are closed by [hostile-3](hostile-3-off-sale-unnoticed.md).

**The cost.** Each audit also reads the rights, and the orders once more. Operators' calls have two new messages.

**Tests.** `stolen_tills::units_spent_with_no_order_raise_an_alarm_and_only_those_are_released`, and for the honest, `an_upgrade_of_another_sites_order_is_never_taken_for_a_theft`.
