# Payments that an earlier till can still refund

**The problem.** A bar was built as a new user would build it. A split was the text `card+cash`, so no drawer could be counted. A tip was a line, and counted as takings. `import` took £25 and €30 as plain numbers. A cashier who rang up the wrong tender had to void, and could not sell that seat again offline.

Tills of format 35 stay connected after `finalize`, and refund any order that they can read. So whatever is stored must make them pay the right amount.

## Discounts

| option | outcome |
| --- | --- |
| Store the full price, and the discounts in trailing fields | An earlier till pays back full prices: 50.00 of an order that took 25.00. |
| Store an order's discount as a last negative line, which tills [share already](sharing-a-discount.md) | We built this first, and guessed wrong: that rule is newer than format 35. The first case against the real release paid back 18,000 of 14,999. |
| Make such orders unreadable to earlier releases | Their consoles raise false alarms, and their desks can neither find nor erase them. |
| Round prices down, and keep the odd pennies as a hidden line | An earlier till's refund of a whole order is exact, and of a part is not. Every refund must end that line too, so a line that no app sold shows in events and in the ledger for good. |
| **Store prices less every discount, rounded down, with the odd pennies in trailing fields** | An earlier till never pays too much. It pays up to a penny a place too little, only if a line's share does not divide by its count. |

Two things follow. A line's own discount is for each unit, so that it never has odd pennies. And an upgrade's new line does not inherit a share of the order's discount, since an earlier till would neither give it nor take it back. A case refunds twin orders place by place at both releases, through a transfer and an upgrade, and compares the amounts.

Tax is included in prices for the same reason: tax on top would change what an earlier till must pay back.

## Tenders

A row of the ledger for each tender would have given earlier readers exact drawers. But the shipped role `till` may create only one row for a sale, so every cluster would have needed new roles. One row has the amount without the tip, and a breakdown at its end. A plain sale's rows are the same bytes as before.

The summary `takings` keeps its form, and is now made from the new tally. So an earlier device gets exact tenders from an upgraded server after all.

## Corrections

| option | outcome |
| --- | --- |
| Let a till resell what it voided | The seam may have resold the unit. |
| Any till writes the difference | Two offline tills both take the cash out of a drawer that is neither's. |
| Any till writes the new tenders, and the last wins | Takings are summed row by row, in stretches, and could no longer be. |
| **The till that took the payment writes a reversal and an entry** | There is one writer, and any release adds the two rows up rightly. |

It goes by the till's memo, so a restored till refuses for sales from before its restore. It writes nothing in the order book, which would have needed new roles too. The archiver therefore accepts these groups as it does scans. An earlier archiver leaves such a sale in the books.

## Currencies

A currency for each site alone was the first design. But a till fetches another site's listing by itself, and a site that changed its currency would have turned £45 into €45. So each price has its own.

We first had `takings` fail whenever payments with no currency were beside named ones. That is every day on which an earlier till sells, so a documented call would have begun to fail. It now fails only for two named currencies, and `by_currency` keeps the unnamed apart.

## Archives

A total in the ledger now keeps the breakdown. Totals are numbered as format 35 numbers them, and get further keys only for a second currency, a correction or over 16 rates. So either release can finish the other's archive of a day that has none of those.

On any other day, a trial showed two faults. Format 35's `archive` added euros to pounds in the takings, for good. And when this release finished an archive which that one had begun, the first lots counted twice.

| option | outcome |
| --- | --- |
| Write every total again at the end of a repeated run | We built this first, and removed it. It mends both, but only if somebody notices. |
| Servers refuse the earlier command after `finalize` | It would also fail on days that it adds up rightly. |
| A row in the day that the earlier command stops at | No shipped till may write one. |
| **Servers refuse that command a page with such a payment** | It stops before it has a file. Its only refusal with room for words is about roles, so the message ends in advice that does not apply. |

An archive with such payments also has another title, so that the earlier command cannot finish one that this release began. Its `erase` and `export` refuse that file too.

## What an earlier till got wrong

It sells and refunds offline from the same rows as any other, so no server can refuse it just then. We first left both faults open, for the reasons below. [A second look](exact-money-at-old-tills.md) closed them, and took the odd pennies out of the trailing fields.

| fault | option | why not |
| --- | --- | --- |
| currencies | Keep a price under a key that it does not read | It takes the item for one with no price, so any cashier may name one. |
| currencies | Make the listing read as closed to it | One row serves all sites, so tills that have the price right would stop too. |
| currencies | Turn it away at `finalize` | It goes on offline, and a gate would hear of no refund. |
| odd pennies | Store a line as two, a penny apart | Codes, gate lists and endings go by lines, so every reader would have to join them again. |
| odd pennies | Make only its refund fail | That checks nothing of an order but that it can be read, and its `erase` must read it too. |

## A restored till's void

It paid back the tip that it remembered: 50.00 that had been corrected to 0.50, with no alarm. A cashier may not read the ledger, where the correction is, so such a till now refuses to void an earlier sale with a tip. A stale tender changes no total, and is allowed.

## Costs

These are from a busy machine, with three servers on it and a build at `opt-level` 1, so they show only proportions. A full sale has two discounts, tax, two tenders, a tip and a currency. Each time is a median of 40 to 100 sales, one after another.

| interface | plain; full, 2 lines | plain; full, 256 lines |
| --- | --- | --- |
| JSON lines, three runs | 2.1–3.9; 1.9–5.3 ms | 14–19; 23–25 ms |
| gateway, three runs | 10.6–11.4; 10.5–10.9 ms | 16–24; 22–27 ms |
| TypeScript | 1.3; 1.3 ms | 26; 33 ms |
| Python | 3.5; 3.2 ms | 40; 54 ms |

A plain sale took a till 280–299 µs of CPU, against 234–256 before. Other changes to the device are in that. By callgrind, looking up the site's currency is 2.8% of a plain sale's instructions, and its whole answer in JSON 3.5%. A correction takes 2–4 ms. A site's takings of 20,000 full sales take 44–69 ms at first, and of plain ones 26–43.

## What format 35 sees

- Its till sees prices less every discount, and pays those back. Once the cluster has two currencies, it sees nothing more. Its payments name no currency and no tax, so its refunds do not lower the day's `tax`.
- Its takings leave tips out. From upgraded servers they have only the site's commonest currency, and count the rest as `unreadable`.
- Its `export` calls a split `cash+card`, and knows no tip, tax or currency. Its `archive` is refused a day with any of those or a correction, and it opens no such archive.
- It pays back full prices if an order has a negative line. If the ledger then does not add up, that shows as `overpaid`, and *ended twice* is raised.
