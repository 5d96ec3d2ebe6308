# SQL on the device

## The problem

Two apps were built as a new user would build them. A sorted page of 50 from 50,000 matches took 1,100 ms and a gigabyte, since an index had no limit and was rebuilt in memory in every run. A page of orders on a day of 200,000 sales took 63 CPU-seconds.

## The choice

Tables are a cache in a SQLite file of their own. They consume an ordinary live query, which already hears of everything that changes the view. Any doubt deletes the file.
The other options below were rejected on paper, and have no figures unless one is given.

| question | chosen | not |
| --- | --- | --- |
| Where are the tables written? | Off the sale's path, before a query or a second after a change. | In the sale's own write, which would put SQLite's pages in every sync. Nor as virtual tables over the view, where a slow query would hold the device's lock. |
| How do they go on after a kill? | A trail of changed keys, written at one place, just before each sync begins. | A rebuild whenever the view has moved: 3.6 s for 200,000 sales, against 38 ms, and phones kill apps as a rule. Nor a mark in each batch, which every writer of rows would have to remember. |
| How is damage noticed? | A checksum in each page, by replacing three methods of SQLite's file. | `integrity_check`, which reads everything and misses a flipped bit in a value. |
| How does erased text leave? | `secure_delete`, and emptying the log after any deletion. It needs no hook in erasing. | A rebuild or a `VACUUM` for each round of erasures, since one erasure anywhere starts a round on every device. |
| How is a table that is not held refused? | It does not exist, so SQLite says so. | The authorizer's list of tables, which was written first. Going by SQLite's source, it misses a table whose only column in use is joined with `USING`. |
| Where is an order's time? | In its row, for about 9 bytes a sale. | In the ledger alone, which the role `till` may not read. |

Indexes use the same follower and filing, on a database in memory, since their functions may differ in the next run. The search for customers keeps its own text: it finds any part of a word by scanning, which no index of a table does.

## Beside Turso

Turso Sync 0.7.2 and Seamline ran in turn under Node 20, six times each, with 200,000 rows of 200 bytes and the same statement and index. Clients had two cores of an idle AMD EPYC. The first column is from an earlier run on a busy machine. The goal was twice Turso's figure.

| | by an index, before | Seamline | Turso | ratio of medians |
| --- | ---: | ---: | ---: | ---: |
| sorted page of 50, ms | 1,100 | 0.29–0.36 | 0.28–0.52 | 1.2 |
| its live update, ms | 1,170 | 2.7–3.1 | 1.3–1.8 | 1.9, and **2.2** with 2,000 matches |
| restart to first page, ms | 2,580 | 63–85 | 34–40 | 2.0 |
| peak memory, MB | 1,040 | 90–91 | 83–85 | 1.1 |

So the live update misses, and the restart is on the line. Neither is mostly the tables'. An update includes a commit, which takes two or three syncs where Turso's takes one. On a busy machine, loading the SDK took about 25 ms of a restart, opening the device 55, and the first page 10.

A thousand sales made 2,079 syncs with tables, and 2,074 without. A sale's median changed by −0.04 to +0.06 ms, and by 0.35 ms while tables were being built again and again. Its p99 changed by −0.6 to +3.7 ms in three runs, around a p99 of 8 ms.

## Wrong guesses

- Catching up and asking were first two jobs. A trace of system calls showed the hops between threads to take as long as SQLite did, so they are now one. That change was not timed by itself.
- The filter of `orders` was first named `id`, which JSON lines took for the request's own.
- Each page's unused gap was written as zeros, since `secure_delete` missed rows that had moved to another page. SQLite 3.40 did leave 2 to 35 of 2,400 deleted rows there. But no test failed without the zeros: the bundled 3.55 writes them itself, in browsers too. So that code is gone, and the test stays.
- A row's value was first parsed whole, so half an emoji in any field made every column null. Only the fields that columns name are parsed now.

## Over the books

These are medians of three runs of `testing/timings/sql.py`, with 200,000 sales, on an AMD EPYC without LTO. Building the tables took 3.6 s and 131 MB, and a sale took 2.5 ms with tables or without.

| ms | Python | TypeScript | JSON lines |
| --- | ---: | ---: | ---: |
| a page of orders | 1.2 | 1.0 | 1.0 |
| sales by hour and item | 251 | 269 | 273 |
| an answer of 10,000 rows | 57 | 58 | 38 |
