# Takings and tap to gate, with no trusted clock

**Problem.** A first-time user called the console an engineer's page. It had no sales, no money and no history, and said "Alarms 0" beside a dead server. The figure that matters most, tap to gate,
existed only in the lab, which owns every clock. In production a handheld's clock may be minutes out, and no sale may be made slower or larger for the sake of a chart.

**Options for tap to gate.** Only the last was built. The others were reasoned about.

1. *A gate subtracts the ledger's time from its own.* That measures the difference between two clocks. And the ledger's time is taken after any claim, which is the slow part.
2. *The servers' own histograms,* which `/metrics` has. They miss the till's disk and the Wi-Fi, and cannot tell which claim belongs to which sale.
3. *A probe that sells to itself.* It would time the data centre and not the field, and would write to the books.
4. *Follow sampled sales to each gate's acknowledgement.* This is exact, but a gate acknowledges cuts lazily, to save packets, and servers would have to track single sales.
5. *Two legs, each on one monotonic clock.* The till times tap to receipt. A receipt and the gates' cuts leave the same server after the same merge, so the receipt's way back stands in for a cut's.
   The server adds the wait for a cut and the gates' lag, both of which it already knew.

**Is the estimate right?** Ten tills and three gates ran as processes on one machine, with four servers, for six minutes. One script drove them all, and timed each sale from its request to the gate's event.
The machine's load average was over 100, and there was no added network delay. One server was killed after a minute.

| site | sales | median, true and estimated | p99, true and estimated |
| --- | --- | --- | --- |
| leeds | 2,343 | 8.0, 6 ms | 63, 84 ms |
| york | 1,538 | 7.6, 6 ms | 58, 71 ms |
| bath | 1,147 | 7.5, 6 ms | 71, 94 ms |

The median is low by about 2 ms. The estimate drops fractions of a millisecond, and leaves out the gate's own work and the script's pipes. The p99 is a quarter to a third high, since the worst of both legs
seldom falls on one sale, and buckets round up. Without the gates' leg it would have been 63, 59 and 71 ms here, but the figure would be blind to gates that fall behind, as they do under a backlog.
After fifteen minutes the true p99s were 75, 73 and 84 ms, and the estimates 98, 88 and 94. One site's only gate was then frozen for 1.5 s in every 1.6: its points' p99s went from under 200 ms to between 0.9 and 2.5 s.
It was not compared with the lab's figure, or over slow links.

**What it costs.** A sale gains no bytes. A till sends a report at most every 5 s, in a packet that was leaving anyway. A report of three sales is 7.7 bytes before framing, and decoding and recording
one took 0.53 µs in a loop of ten million. At full size that is at most 120 reports a second for each server. Each site's gates are looked over at most once a second. Answering the console for a full day of two sites took 50 µs.
A report skips the queue for credit, as a heartbeat does, since a claim could otherwise wait behind it.

**Options for sales and takings.**

1. *Totals kept by servers as they merge.* Every sale would pay, and a server must not know what a payment is.
2. *A counter row for each site and minute, added to by each sale.* That is one more edit in every sale, and a row that every till can falsify.
3. *Totals in the tills' reports.* They would miss offline sales, and disagree with the cash.
4. *Read the ledger while somebody is looking,* as the search for alarms does. It is the same rows and the same rule as cashing up.

The last was built. A pass over 200,000 payments took 3.1 s, nearly all of it deliberate pauses. It used 0.31 s of CPU on the console's thread, and 0.17 s on the store's thread of one host, which is not the seam's leader.

**A quarantined group** is merged into an empty store, and read back with the readers that tills and gates use. A summary alone would have helped a thief, who could put a harmless sale in front of other edits.
So whatever the summary does not account for is listed beside it.

**Left open.** Each pass reads the whole ledger, at about 65,000 payments a second for the cluster. After an hour at full size the chart is therefore minutes old, and shades what it has not read. Asking a host only for
rows that changed since its last answer would mend that. A dead server takes its timings with it, just when they are most wanted; Prometheus could keep them, but they are not in `/metrics`.
