# The catalog

**Rows.** Each field of a listing is a register of its own, `catalog/<item> <field>`. So a new price and a closing that cross both stand, and a refund, which writes none of them, cannot reopen an item. Format 33 carries them as any app's rows.

**Who enforces what.** A till checks prices and kinds, since it must sell offline and a server takes a sale that was made. `closed` and `on_demand` are also read by the lender, from its cut, so they bind tills of 0.1.0 too. Units that are lent already stay lent: taking them back would break an offline sale.
Like any write, a closing is saved when the call returns, and holds at seams once it is received.

**Roles.** `Permissions` is a frozen type. So the new powers are entries in `sell` that no item can match: `$any-price/`, `$pay-out/` and `$void/`. A new type of role would have needed a second `set-roles`, and a second role in every device.

**Deleting** is a seam's decision, and only with every unit free. The unit numbers are not used again, so no old right or code can name a unit of the new item.

**`import` does not guess at money.** `45.00` is 4500. A bare `45` could be either, so it needs `--decimals`.
