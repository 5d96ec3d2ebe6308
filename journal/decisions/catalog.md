# The catalog

**Rows.** Each field of a listing is a register of its own, `catalog/<item> <field>`. So a new price and a closing that cross both stand, and a refund, which writes none of them, cannot reopen an item. Format 33 carries them as any app's rows.

**Who enforces what.** A till checks prices and kinds, since it must sell offline and a server takes a sale that was made. `closed` and `on_demand` are also read by the lender, from its cut, so they bind tills of 0.1.0 too. Units that are lent already stay lent: taking them back would break an offline sale.
Like any write, a closing is saved when the call returns, and holds at seams once it is received.

**Roles.** `Permissions` is a frozen type. So the new powers are entries in `sell` that no item can match: `$any-price/`, `$pay-out/` and `$void/`. A new type of role would have needed a second `set-roles`, and a second role in every device.

**Deleting** is a seam's decision, and only with every unit free. The unit numbers are not used again, so no old right or code can name a unit of the new item.

**`import` does not guess at money.** `45.00` is 4500. A bare `45` could be either, so it needs `--decimals`.

## When a till lacks a listing

- Another site's listing is fetched for each sale, as is the home's until it first arrives. A till renews the listings that it has saved at each sale and `sync`. A `hold` whose listing cannot be had is refused.
- A line with no price fails as `unavailable` after `wait_ms`, or after one second if that is longer. A counted line with neither `admits` nor `days` is refused.
- A pending sale waits until each of its listings has been fetched afresh, and is declined if one says `closed`. A line that was rung up with no listing takes `admits` and `days` from its listing as the sale is confirmed. Any other line keeps its terms.
- A role that may not read `catalog/` sells by what each line says.
- A till hands back what it had stocked up on as soon as it hears that the item is `on_demand`. A hold stays.
