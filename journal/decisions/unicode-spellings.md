# Two Unicode spellings are one name

**The problem.** `Süd-1` with a composed and with a decomposed umlaut passed the check for duplicates, and both sold. Items and
cashiers split in the same way.

| option | why not |
| --- | --- |
| Compose every name on the way in | An item or label that 0.1.0 stored decomposed could never be named again. |
| Rewrite stored names | They are in signed tickets, in keys, and in the hash that picks an item's keeper. |
| Let the seam map an item's name | Routers, slices and keepers all go by the name first, and the grant would not match the device's claim. |
| Let the till look the name up | A till may not read the catalog, and a pending sale is made offline. |

**The choice.** A name keeps the spelling that it was created with, and comparisons allow for that. No format changes.

- The seam compares labels composed, and looks for an item under each form before it changes stock.
- A device uses the spelling of the rights that it holds. If a claim is refused as `unknown_item`, it claims the other form.
  That costs one more round trip, and only to a name that is spelled otherwise than it was created.
- `prepare` forecasts each form, and drops the others once one is granted.
- An exact match always wins, so twins that 0.1.0 stored each still sell.
- Takings add up by the composed name, which also joins old payments.
- A gate's list of items is compared in the same way. At first it was not, and a gate turned true tickets away.

**What remains.** An item that 0.1.0 stored with both forms mixed in one name answers to that spelling alone. Roles name
items byte for byte. A device of 0.1.0 does not recognise a seat that it is granted under another spelling, and refuses the sale.
