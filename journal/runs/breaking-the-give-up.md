# A test of the fixes to give-ups, prices, gateways and the warehouse

A model that wrote none of them read these fixes, and tried them for twenty minutes on real processes. It found no lost data, and nothing sold twice.

## Found

| id | what | passes on 0.4.0 |
| --- | --- | --- |
| `ford-1` | A silent region's server is replaced and shut out before the give-up. That lists nobody, and the first till that saw the server's last cut stops every site. | not run |
| `ford-2` | After a give-up that forced the root, `import` and new tokens from another operator's directory are refused as expired, until a `cluster` command is run there. | yes |
| [`ford-3`](../bugs/ford-3-formats-taken-for-other-currencies.md) | `import` refused `SFr.` and `inc. VAT`. | yes |
| `ford-4` | A roll call has ended by itself, and a new server has the region's name. The repeated `give-up-region` takes that for a new loss, and fails since the server runs. | not run |

Three fixes refuse what 0.4.0 took:

- Until `finalize`, every device that a lost site has revoked is on the roll, so the give-up needs a `reinstate` or its flag.
- `--decimals 0` no longer reads pence where the price has a currency.
- A gateway whose own role may not transfer tickets gives no codes for another device's sale.

## Held

- Stock that a lost keeper added behind a backlog, beside a surviving site that was led from the lost region. Exactly the stock was sold.
- A give-up after an upgrade from 0.4.0, after a role was narrowed in the outage, after an old `accept` and an archive, and with a till that was put back. A late stranger raised an alarm, and the flag ended its roll call.
- An emptied server on the founding file, with and without an uplink.
- A gateway's reprint after its move, or a restore, and then its revocation.
- The warehouse's takings through 160 random sales, refunds, corrections and kills on two sites, with an archive. No row was marked lost.

The fixes to backups' commands, shortages, audits' watchers, memos and null places were only read.

## The second reading

| test | verdict |
| --- | --- |
| the festival's `names` | As strict. It expects the new screen after a reload, with the same amount. |
| the festival's `stale-screens` | Stricter. Only the first reload may now find no sale. |
| the cases of the warehouse | Stricter: `money-5` and `field-11` demand the exact sum. Those about losses expect marks where they expected deletions. |
| the cases of give-ups, certificates, prices and payments, and the catalog's unit tests | As strict. |
