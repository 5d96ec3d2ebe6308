# A head start for a first sync

**The problem.** A first sync of 200,000 rows of 200 bytes took 4.6 s whatever the load, with 1.4 s of the client's CPU. Turso takes 0.7.

**The wrong guess** was the device's rest after each page. A time that ignores the load is a rate: 46 MB at a device's budget of 8 MiB a second, less the second that it may use at once, is 4.5 s.

| option | outcome |
| --- | --- |
| A larger budget | Every tampered device gets it too, for ever. |
| A deeper bucket | A device that calls again and again gets all of it, which `catching_shapes_up_is_held_to_the_budget` forbids. |
| Let a pass run into debt, and hold up the next | A till that reconnects then waits for its rights until the debt is paid. |
| **30 s of the budget for one connection, repaid at a sixteenth** | Chosen, and the only one that was built. Over time a device gains 6%. |

A poll still scans only two pages, so a live sale waits no longer for one fast catch-up than for several slow ones.

The device also rests only within half a second of a commit. Otherwise it yields its thread after each page.

| three runs in turns, on a quiet host, with two cores for the servers and two for the client | Seamline, s | Turso 0.7.2, s |
| --- | --- | --- |
| `437648b4` | 4.61; 4.62; 4.61 | 0.41; 0.38; 0.45 |
| `7d3f08c6` | 0.61; 0.70; 0.56 | 0.40; 0.48; 0.52 |

That is from the open until the shape is held, through the TypeScript SDK, with no link-time optimisation. The two changes were not timed apart. By the arithmetic above, the rest alone gains nothing.
The client now uses 0.8 to 1.0 s of CPU, mostly to allocate, and to compress each row for the journal and again for the database. In one such sync, with a call every 2 ms, none waited over 3 ms for the device.
