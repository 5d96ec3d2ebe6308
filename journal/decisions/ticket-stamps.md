# Names with stamps, and a ledger that is the cash

**The problem.** An outside check found four wrong answers in the ticket layer, on real processes.

- Two sales of one name shared their keys, so one erased the other in all four books. It happened after an `unwatch`, when a restored till's counter went back, and at two offline tills.
  Two upgrades with one line id left the order naming one seat and the gate another.
- When two offline tills each refunded a ticket of 4,500, the drawers were 4,500 short and the ledger said 0. There was no alarm.
- A receipt for a T-shirt was admitted at the gate.
- One till paid twice, which has [its own page](own-edits-in-detached-reads.md).

We had guessed wrong three times: that apps could be trusted to choose unique names, that a memo could cover the rest, and that "credited once" was the truthful ledger. It was only the tidy one.

## Names

Only the last option was built.

1. **Check harder.** No check can see another offline till, or a restored till's own lost future.
2. **Keep both versions under one name.** Two customers then share a barcode.
3. **The device chooses the whole id.** It is the shortest. But an app that lost its answer could not ask what became of its sale without a second index, and a sample of sales by the start of their ids would be lost.
4. **The app chooses an id, and the device adds a stamp**: 35 bits of its run, a count, and 35 bits of its own id.

The run and the count make a name unique. The device's tag lets a server check that a key is its writer's, even when a pending sale settles in a later run. The app's id still makes a retry harmless.
Two stamps are equal only if two runs of one device draw the same 35 bits, and they collide only if the stall, day, id and count are the same too.

A name without its stamp still finds a sale if only one has it, like a short commit hash. That serves typed names and lost answers. It is not safe in a barcode, since an offline gate may know only the other sale.

**The price**, measured with `fetch` on the 40th sale of a till named `till-0042`, with one line, an 11-byte item, the id `s39` and a customer's name:

| book | key bytes, before and after | value bytes, before and after |
| --- | --- | --- |
| orders | 15, 30 | 58, 59 |
| stock | 15, 30 | 23, 23 |
| ledger | 16, 31 | 2, 21 |
| gate list | 23, 38 | 15, 16 |

That is 167 bytes before and 248 after, in the same four rows. An app that put 12 random characters in its ids to keep them apart can now use a counter, and wins most of the keys' share back.
The till also keeps one memo for each sale, which it used to skip in a stall that it watched.

## Money

Each refund or upgrade writes one payment under its own stamp, with the amount, the till, its clock and the lines. The ledger no longer has a row for each line, so an upgrade is seven rows where it was eight.
Endings have stamps too. Every key then has one writer, which a role can enforce, and a line that was ended twice is two neighbouring keys, which the console finds without reading a value.

## What admits

Items have no attributes, and a till already supplies the price, so it also says whether a line admits. With no word from it, seats do and counted items don't. A day pass that was sold without the flag is turned away at the
first trial, whereas the opposite default lets T-shirts in for ever and nobody notices. Every line is still on the gate list, for a counter that hands out goods.

## Room to grow

Readers skip unknown keys, and unknown bytes at the end of a row. None of the following was built then, and none needed a key to move. [They came next](signed-tickets.md).

| | where it goes |
| --- | --- |
| cashier and tender | at the end of the payment's row |
| takings by till and day | A sale's payment is under its till's site, day and stall already. A refund of another day's or site's order adds a copy there. |
| admission by item and person; exits | the line, the unit and the direction at the end of the scan's row |
| a refund of one ticket in four | the units in the ending's row, which is empty today. An older app would take the whole line as ended, so it would never pay twice. |
| signed tickets | The stamp names the signer. A scan's key needs only the sale's name, so a gate can write it before the sale arrives, once readers accept that. |
| a new field of each line | a list at the end of the row, since a line inside a row cannot grow |

## A note by a typed name

With stamps, a note by a name without its stamp first had to find the sale. Offline, on a device that had not seen the sale, it was refused, which breaks promise 5. The audit of tickets caught that,
and its workload was changed to use whole names. That was the wrong fix, and is undone.

| option | what is wrong with it |
| --- | --- |
| Refuse, and ask for the whole name | Staff who are told an order's number over the radio have only that. |
| Keep the note on the device until it sees the sale | It has no group and no receipt meanwhile, and dies with the device. |
| **Write it under the name as typed, and let readers attach it** | Chosen, and the only one built. If two sales share the name, both show the note. |
