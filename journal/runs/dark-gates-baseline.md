# Dark gates, before handhelds can hear each other

One run of `workloads/dark-gates.toml` (seed 13, 900 devices, own disks), on the store of `fe312883`. The machine was overloaded by other work, which took 29 of its 32 cores and kept the load average between 110 and 290.
`server_starved_share` was 0.79, so **no time from this run means anything**. `issued_on_time` was 0.997.

| figure | got | limit |
| --- | --- | --- |
| `dark_entries_wrongly_admitted` | **0.467**, of 3,593 entries | 0.001 |
| `dark_entries_wrongly_refused` | 0, of 8,979 entries | 0 |

| entries that should have been refused | admitted | of | |
| --- | --- | --- | --- |
| inside already, by code | 180 | 193 | 93% |
| void, by code | 232 | 257 | 90% |
| inside already, by name | 960 | 2,256 | 43% |
| void, by name | 306 | 887 | 34% |

- **Scans by name make up most of the figure.** A dark gate's list stands still, and staff favour its latest sales. So each gate keeps meeting people whom it has admitted itself, or whose refund it heard of in time, and rightly refuses those. Judge hints by the rows for codes too.
- **Codes alone could not reach 1,000 entries.** The dark site makes 14,000 scans, of which one in 20 and one in 50 come to 980, before exits and the rule of 1 s take theirs. The 193 would be about twice as many on an idle machine. Here answers took seconds, and an entry counts only from the earlier one's answer.
- **No wrong refusal is luck.** A deaf gate refuses someone whom it let in and another gate let out. Among 45 gates that is rare. Among the 8 of `testing/lab/tests/dark.toml` it happened once in 899 entries, and with the binary of 0.1.0 four times in 887.

## The run failed its check

The fleet was not at rest 60 s after the traffic, and the checker found two violations of convergence, each between two gates' final digests. It was not run again.
Gates run at the lowest priority, and all 90 together got 0.6 of a core. The worst had 1,057 rows of 55,423. It lost its connection time and again, first at 12 s, before any fault, and did sync about 45 s after its final read.
That looks like lag, and is not proven to be. A gate that is this short of CPU may make no progress at all between reconnections, which is worth a test of its own.

## Slow disks, on the same machine

One run of `workloads/slow-disks.toml` kept every promise, with `server_starved_share` at 0.30. It met `edits_per_s` (1,123 against 950) and `leaked_units`, and missed `flash_sold` (0.405 against 0.95) and `device_moves` (194 against 20).
