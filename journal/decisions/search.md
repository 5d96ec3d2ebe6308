# Finding an order

A desk must find an order by part of a name or an address, among a million, in 200 ms.

| option | a sale costs servers | personal details |
| --- | --- | --- |
| index rows, written with each sale | a row for each word, or for each trigram to find parts of words | in keys, which cannot be erased |
| a scan on the server | nothing, but each search reads every order, and servers must learn the order's encoding | stay in one value |
| **a text in the memory of a device that watches the orders** | only its delivery to that device | stay in one value |

The text is scanned with `memmem`. Each hit is read again from the view, so an entry that is out of date gives no wrong answer.

`cargo bench --workspace --bench search`, a million orders, on cores shared with a load of over 200:

| search | median | longest of 11 |
| --- | --- | --- |
| one address | 5.6 ms | 19 ms |
| twelve common words that never meet | 58 ms | 84 ms |
| a word that all have, on the last day | 5.2 ms | 7.5 ms |

The last took 272 ms at first, when each hit's day was read from its sale's name. Each line now has its day as a number.

**Not under 200 ms.** The index is built at each start: 5.8 s on 8 free cores, 21 s on the busy ones. The gateway builds it in the background, and other devices at their first search.
A device that does not watch the orders reads them from a server: 0.2 s for a day of 10,000, and 19 s for the million.
