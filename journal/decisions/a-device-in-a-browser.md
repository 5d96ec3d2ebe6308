# A device in a browser

## The problem

Seamline is for handhelds, and nothing can be linked for one here. A browser can be tested. A trial had run the whole library in one by swapping `std` and `tokio` for stand-ins, and editing the sources at build time. A product needs one copy of the logic that both builds compile as it is.

## The platform

| question | chosen | instead of |
| --- | --- | --- |
| How do the crates reach files and clocks? | One crate, which natively re-exports `std` and tokio. Only imports changed, so native devices run the same code. | A trait: a type parameter in 78 files. |
| What forbids the originals? | `scripts/check-platform` | Clippy, which cannot tell a re-export from its original. |
| What runs tasks? | Tokio's own scheduler, until its park hook says that it is idle. Only timers, `yield_now` and `spawn_blocking` are ours. | An executor with its own `JoinSet` and `LocalSet`. |
| How are files named, when OPFS opens and renames only asynchronously? | A pool of open files, and a table of names that is written at a directory's sync | Writing the table at each rename: POSIX promises no more than the sync. |
| SQLite's locks | Real ones, in memory | None: a suspended query is in a transaction while the next filing writes. |
| A slow query | Its stack is suspended from the progress handler (JSPI). Both browsers have that. | A second worker cannot open the files. Stopping and restarting never ends a long query. |
| A second tab | It calls the owner's worker. A panic needs the same code for a change of run. | Refusing it. |
| The page's API | A proxy that sends a path of names, so SQL and payments needed no code | A method for each. |

## A first sync

200,000 rows of 200 bytes. The dependencies were built at level 3, and the machine's load was about 100, so trust the counts, and of the times only large steps.

| after | writes | reads | Chromium | Firefox |
| --- | ---: | ---: | ---: | ---: |
| the first build | 47,400 | 23,600 | 8.6 s | 19.2 s |
| joining adjacent overwrites, reading ahead, writing a ring's blanks at once, ChaCha20 | 34,900 | 21,800 | 7.7 | 17.8 |
| a cache of 8 MiB, so that a filing does not spill | 24,700 | 1,250 | 4.0 | 7.7 |
| growing SQLite's log in steps | 24,900 | 1,250 | 5.7 | 8.8 |
| joining overwrites in any order | 1,160 | 1,230 | 4.4 | 3.5 |

The last three rows are on tmpfs. A write costs Firefox about 250 µs, and Chromium 30, whatever its size. AES was a fifth of Chromium's busy samples, and ChaCha20 takes a fifth of that.

Two guesses were wrong. The log's writes were taken to be sequential, but SQLite spilled pages and then rewrote their headers. They were then taken to be appends, but SQLite writes each page before the header that precedes it. Only a trace of the offsets showed either.

On a quiet machine it then took 4.9 s in Chromium and 4.4 s in Firefox, against 0.7 s in Node. That misses the target of three times. What is left is probably one thread that does all that Node spreads over three, in code that is built for size, with 14,000 messages of 4 KiB.

## The module's size

With Brotli, in kB. Compare only within a row: the sources grew meanwhile, and in the rows marked * a local setting had the dependencies built at level 3, which costs 170 kB.

| change | before | after |
| --- | ---: | ---: |
| `wasm-opt -Oz`, which takes six minutes * | 2,258 | 2,463 |
| fat LTO, which takes six minutes * | 2,151 | 2,297 |
| `opt-level = "z"` for `"s"` *, with payments added too | 2,258 | 2,176 |
| sorting functions by name | 2,024 | 1,965 |
| then `wasm-opt -O1` | 1,965 | 1,929 |
| those two, with payments and SQL | 2,087 | 1,985 |

Optimizers that shrink the module make its download larger, since they undo the likeness of generic functions. About a tenth of it is Unicode's tables, which a search needs in order to find what it finds natively.

## Not solved

- A sale takes three flushes. A device whose rights end with its run needs no witness, and could take one.
- Browsers delay a WebSocket that follows failed ones: Chromium by up to 5 s, and Firefox by half as much again each time, which we followed to 6 s. A different URL does not avoid that. Asking by `fetch` until a server answers might.

## A sale

With `scripts/bench-browser` on 32 AMD EPYC cores, a saved sale's p50 was 1.6 ms in Node, 4.0 in Chromium 156 and 9 in Firefox 153. Those are medians of three runs, whose worst were 2.1, 5.1 and 10. The module was 2.55 MB with gzip.
