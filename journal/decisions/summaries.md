# Reports that do not pay for history

## The problem

Stock reports, takings and searches each fetched every row that they were about. A device may take 8 MB a second, so their floor was bytes, whatever else was tuned.
With 1.3 million sales, and 2,000 a second going on:

| | before | what it fetched |
| --- | ---: | --- |
| a site's stock, 200,000 items | 21 s, 536 MB | every closed loan and its right, only to look for a second use |
| the touched items of 2 million at the root | 29 s, 2.2 GB | every listing. Each names every site. |
| takings of a million payments | 14 s | the day's ledger |
| a search of a million orders | 21 s | the day's orders |

A host scans some three million rows a second. So work done there has a floor of 0.3 s for a million rows, and only memory gets below that.

## Options

| option | why not |
| --- | --- |
| Totals and an index, written with each sale | Every sale pays, on every server. A forger writes its own totals, 0.1.0 tills write none, and names get into keys, where they cannot be erased. Not built. |
| Leave closed loans to the audit | The report's `alarms` would silently lose its commonest case: a restored till that sells a used-up right again. |
| An index of second uses on each host's disk | It must be rebuilt by every way in which rows arrive: copies, spares, restores, bulk loads. Not built. |
| Fold at the host, with no memory | It is the chosen design's first call: 1.2 s for takings and 0.9 s for a search. One item's stock would scan all rights. |
| **Fold at the host, and keep each stretch's result until it changes** | Chosen: 10 ms and 12 ms from the second call on. Nothing on disk or in a sale changes. |

## What each part gained

| change | gain |
| --- | --- |
| closed loans found from the few rights that show a second use | a site's stock: 21 s to 5.6 s |
| untouched listings left out at the host | the root's: 29 s and 2.2 GB to 2.1 s and 46 MB |
| items sent as the few numbers that a report needs, and the answer written an item at a time | see [the timings](../runs/every-command.md): it was 5.6 s and 481 MB before these two |

Takings lost their separate path for a device that watches the ledger. At format 33 the device applies a summary's own two functions to plain pages, so there is no second implementation.

## Guessed wrong, and left over

- The first design had the device ask again from the start until one cut could be answered from memory. That never ends if sales with random ids dirty stretches faster than a page reads them. Pages of a held cut always end.
- Cutting a stretch as soon as it is full leaves a sliver at each later insertion. It is cut in the middle once it has doubled.
- Every sale changes a right, so a summary of rights would never stay valid. Only a second use now counts as a change to that one.
- A host keeps 256 MB, which is about two million orders' customers. A search of more reads the rest afresh, at a million a second. So does the first search after a restart.
- The console's page of trade and its search for second scans still read all of history, in the background.
