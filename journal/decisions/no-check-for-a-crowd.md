# A crowd does not wait to hear "sold out"

**The problem.** At full size, losers waited 391 ms. The check behind "sold out" was suspected. So `flash.toml` was cut down to 800 devices and 5,000 requests a second, with own disks on eight cores, and the waits were split by their answer.
From the rush's fifth second on:

| answer | sites near the seam | far sites |
| --- | ---: | ---: |
| `none_now` | 11,366, median 59 ms | 9,236, 58 ms |
| `seat_taken` | 3,521, 84 ms | **4,181, 162 ms** |
| `sold_out` | 911, 108 ms | **647, 201 ms** |

One loser in six crossed the backbone for a check, and every one of those took over 100 ms. Most had named a seat. The rest is the machine: a router's own refusal takes 27 ms when the cores are not full.

**The choice.** When a check comes back after more than 40 ms, with four or more claims waiting for one item, that router tells the item's customers "none now" at once, until none has come for 100 ms.
A lone customer, and a crowd near the leader, still hear "sold out". Answering "none now" after any recent refusal would be simpler, but the second of two customers at rest must hear "sold out".

That run had winners at 1,364 ms, losers at 430, and a rise of 797 for others, on starved servers. It was not repeated after the change. In the seam's tests, a far crowd's wait goes from 160 ms to none.

**Cost.** A far crowd is not told that the item is sold out while it keeps asking.

At first any one customer renewed a rush for 100 ms, so a single client that polled never heard `sold_out`. It now takes a hundred customers a second.

## A crowd is counted in customers

A rate of refusals was the wrong measure, in three ways.

- Two retry loops make a hundred refusals a second, and so never heard `sold_out`.
- So can the tills of one server, for a best-seller on their shelves. They keep an item on the shelf until they hear `sold_out`. At full size 1,798,000 customers were turned away from a shelf, where 0.1.0 had 688,000 on another seed. That this rule was the cause is inferred.
- A thinner crowd waited for every check. In a drawn world with 550 requests a second, losers' p99 was 123 ms.

A crowd is now sixteen different customers within a second, and has gone after a silence as long as those sixteen took. A top-up ends a rush, since only tills with the item on a shelf send one.

*Making every second try wait for the check* would end any retry loop at once. It was not built: in a rush each till asks several times a second for different customers, so a third of all losers would wait. One customer in 256 waits instead.

Tests: `seam/src/tests/rushes.rs`. Two loops hear `sold_out` within 1.5 s, and a hundred within 10 s. Of 40 customers a second, under 1% wait.

**Cost.** In a rush for an item that tills also stock up on, each top-up makes far customers wait for a check or two.
