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

## The form of the files
In JSON lines, `--orders` writes each order as `order` shows it, `--ledger` and `--accounts` write `{"sale","ledger"}`, and `--rows` writes each row as `read` shows it.

In CSV, lists and objects are JSON in their cells, and an order with no lines has one record. A raw row has `value_hex` in place of a `value` that is not UTF-8, and any `hidden` ends its `others`.
Text that starts with `=`, `+`, `-`, `@` or `'`, after any spaces, gets a `'` in front, so that a spreadsheet does not run what a till wrote. Numbers are left as they are.
Each record of an order repeats its customer and notes, up to 32 MiB in all. Further records say under `broken` that they lack them.
