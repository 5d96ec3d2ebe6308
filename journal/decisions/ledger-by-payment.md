# An exported ledger is cut as the takings are

## The problem
North took 30,000 on a day, and refunded 10,000 of yesterday's and 5,000 of south's. Its takings said 15,000 and its export 30,000. The export was cut by each sale's site and day, and the takings by each payment's.

## Options
- **Warn when they differ.** The night's file is still wrong.
- **Cut by payment only with `--day`.** Then the days of a season do not add up to its export, which also lacks refunds of other sites' orders.
- **Always cut by payment,** and keep the cut by order as `--accounts`. Chosen. Where no payment crosses a site or a day, both files are as before.

A payment for another day's or site's order is read from the copy that the takings use. That copy had no sale's name, so tills now write one after the fields that older readers know. An older till's copy has an empty `sale`.
A copy has no `added` or `ended`, since repeating those would double the largest row of a refund.

CSV files begin with a byte order mark. Pipes get none: a program reads those, and many take the mark for part of the first column's name.
