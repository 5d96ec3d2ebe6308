# Roles that create and cannot erase

## The problem
"Rows are only ever added" was a habit of the ticket layer, and a role had only `write`. With the unmodified binary and the shipped roles, a gate wrote a ticket that an honest gate
admitted, and removed a paid one. A till removed the order, stock and ledger rows of a sale that had its receipt. No alarm was raised. A token made with no role took 9,999 seats of another site.

A register has three ways to lose a value, and a rule must stop them all:

1. An edit names its version.
2. A concurrent value is greater, and so hides it.
3. Its own run writes again. A run need not name its own versions.

## Options
These were reasoned about. Only the last was built.

| option | why not |
| --- | --- |
| Forbid removals and named versions, and no more | Stops only the first. |
| Refuse at the merge if the key exists | Hosts meet two concurrent creations in different orders, and diverge. |
| A new edit that the merge ignores if its run has a version already | Does not commute with an operator's removal of that version. |
| A new edit that replaces nothing, not even its own run's version | Sound, but a row has one version for each writer in the device's overlay, in the merging of late groups and in the store. |
| The group's dot in every key | Sound and needs no lookup, but a pending sale is named by one group and written by another, so a sale could have two first rows. |
| Refuse every key that exists, at upload | A device that is rolled back with its witness settles a pending sale twice. That is promised to keep both sales, and its outbox would be stuck. |
| **No named versions, the device's tag in the key, and a lookup at upload** | Chosen. |

The first way is stopped by the edit's shape, and the second by the tag, since only one device may write the key at all. Neither reads anything, so the library and every server agree.
What is left is a device against its own rows, and for that the uploading server looks the key up: one read of an absent row for each of a sale's four books, on one server and not on three.

The lookup only keeps a group out of a lane. It can miss a row that is still on its way, and then the group merges everywhere like any other. That gives a till little, since it could as well have lied the first time.

## What it costs
A device uploaded 4,000 offline sales to three servers, as a `member` and as a `till` in turn, four times each, on a busy machine with a nearly empty store. The servers' CPU for taking in a sale
(`seamline_phase_cpu_seconds_total{phase="devices"}`) was 1.4 to 2.3 µs for the member, and 5.8 to 8.4 µs for the till. Lookups in a store that is larger than memory were not measured.

## What else the tests found
A gate that may add only scans could still shut a customer out: one scan that did not decode made the whole ticket unreadable. A note did the same to an order. Readers now skip both.

The gateway's role was first written for its own site alone. Running the gateway's tests under it showed that it refunds other sites' orders too.

## A ticket with no spend
It was asked whether a role could create some keys only in a group that spends. That would cost nothing, and was not built, because it would prove nothing. The store cannot read a ticket, so a till would
spend one sticker and write a ticket for a hundred seats. Tying the two needs the gate's row compared with the spends in the order, and those with the right's usage, which may be in three scopes. That is the ticket
layer's audit to make, and [it came later](ticket-audit.md).
