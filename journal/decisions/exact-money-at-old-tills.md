# Exact money at tills of format 35

**The problem.** Such a till stays connected after `finalize`, and [two payment features](payments-in-trailing-fields.md) made it answer wrongly. With the real binary, three beers that took 14.30 were refunded as 14.28, and a beer of 6.00 EUR with a shirt of 25.00 GBP came to 3100. Its code cannot change. It multiplies one price by a count, and knows no currency.

## Odd pennies

| option | outcome |
| --- | --- |
| Refuse a discount that leaves odd pennies | It has the fewest states. But a voucher of 5.00 on three tickets would be refused for good, and every app would have to split the line itself. |
| Round the discount | The app has already told the customer the total, and may have named the tenders' amounts. |
| Put the pennies on the last line | A basket of one line has no other. And 1,000 beers can leave more pennies than a last sweet costs. |
| Make the order unreadable to that release | Its search would then say that there is no such order. |
| **Sell one line as two, a penny apart, and show both** | Every place of a line costs the same, so the old arithmetic is exact. |

The first look had rejected two lines, because every reader would have to join them again. That was the wrong guess: nobody needs them joined. The sale is just what the app could have rung up. Only the marks that tell a retry from another sale join them, by one flag in the line's note.

Prices are rounded down. Whole lines then take the odd pennies in turn, so at most one line is split, and each price is within a penny of its share. We put the new line next to its twin, and not at the end, so that every unit keeps its place and the codes keep their order. The cost is that later lines' ids move by one, and that tax is rounded for each of the two. A basket of 256 lines that needs a split is refused as it is rung up.

## Currencies

The fault is wider than a sale. The till also upgrades an order in euros to a price in pounds, and adds its refund of that order to its own takings. So it must see neither a price nor an order in a second currency.

| option | outcome |
| --- | --- |
| One currency for a cluster | A site has its own currency by design. Two offices that are out of touch could also both set the first. |
| List a foreign price as closed for that release | The writer cannot know whose till will read it, and orders are not covered. |
| Servers screen each row by the till's home | A watched shape cannot leave a row out. A colleague's sale in another currency would end the session in the middle of a shift. |
| Bar it once any currency is named | A cluster that has only pounds would lose its old tills for nothing. |
| **The root lists the currencies, and a server whose cut has two bars such a till** | The list only grows, so it needs no agreement. A cut has its causes, so no till is shown a currency before its server has that row. |

A sale may therefore name only a listed currency, which also catches a typing mistake. The rows are under `catalog/`, which seams read already. A system key would have needed new roles, since tills must check a currency offline.

We first ended the till's session with a message that said why. That left its sales on one disk until somebody updated it. It now has the bar of an expired device, and delivers. The price is that the old app says "expired", so `status` gives the real reason. Gates and readers are not barred.

`import` refuses to bring a second currency while servers know of such a till. A device cannot ask that, so `set_item` and `set_currency` do not refuse. Removing a mistyped currency's row lets the tills in again.

**Tests.** The cases `odd-pennies` and `old-till-currencies` run the old binary. One refunds 40 random orders place by place at both releases. Another has the till read a listing on other hosts again and again while that gets its second currency.
