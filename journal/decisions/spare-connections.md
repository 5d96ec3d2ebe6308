# A crowd fails over on spare connections

**Problem.** In `limits-death.toml` the busiest server dies, and 1,400 devices come to its two neighbours. The worst 5 s had a p99 of 3.8 s, where the limit is 1.

**The floor.** The death is seen after one crossing. A session then takes four round trips of 20 ms (TCP, TLS, the countersignature and the greeting), and a sale 52 ms more. So a held sale needs about 150 ms.
A claim also needs the election, which takes 0.45 to 0.6 s, so about 700 ms. One sale in six claims, so that is the floor of the p99.

**The profile** was of the servers' three cores, in slices of 200 ms. They were 62% busy before the death, and full for the 4 s after it. Whatever a failover costs has to fit into what is left, about one core.

| in those 4 s | CPU, s |
| --- | ---: |
| handshakes, of which the kernel had 38% | 1.6 |
| searching [the wake](failing-over-together.md) for each greeting's shapes | 0.9 |

The second fed itself. Each shape was looked for in every cut since its device's last, so a device that had waited longer cost more.

## What each step gained

One run each, on seed 6 and a busy machine, with no violation. They are fit to choose by, and are no benchmark.

| | worst 5 s, p99 | the cores were full for |
| --- | ---: | ---: |
| release 0.5.0 | 3,803 ms | 4.0 s |
| one index for the wake, and one challenge to all peers | 1,604 ms | 1.8 s |
| and spare connections | 763 ms | 0.6 s |

The two halves of the second row were not run apart. By the profile it is nearly all the index's: signing was a few percent of the log threads' time among six servers. It matters more among thirty.

- **The index** has each row's last change, for the cuts that somebody has asked for. A shape is one range of it. It goes once the cuts that it began with have gone, so calm trade pays nothing.
- **Challenges** wait for a peer for as long as it answers others. When it falls silent, one goes to all, and the rest follow to whoever answers first.
- **A spare** is a finished TLS connection to another host, on which nothing has been said. The device begins it with 16 random bytes.

## Options for the handshakes

| option | why not |
| --- | --- |
| Resume TLS with a key that servers share. | Whoever stole one server's could pose as any device. |
| Resume with tickets that each host gives on an earlier visit. | Only reasoned about. It keeps the kernel's share, the key exchange and two round trips, and needs the same visit as a spare. |
| Remember which issuers' certificates are good. | Only reasoned about. It saves one check of four. |
| Hedge later. | See the wrong guesses. |
| Hold idle tills back, so that gates and customers go first. | Not built. Half of the tills have a customer within a second, and with spares all are in after 0.6 s. |
| **Spares.** | Chosen. |

**Nothing is believed earlier than before.** The server judges the certificate, and the device's revocation, when the spare begins. It is countersigned then too, and the random bytes are part of the challenge. So a thief cannot have one signed while its key is still a member's, and use it afterwards.

**What it costs.** A server holds about twice as many idle sockets as it has devices, up to an eighth of its file limit. The largest server's memory went from 423 to 459 MB, and a device's stayed at 5.2. A spare that has died unnoticed delays its host's handshake by 1 s, while the other hosts are tried as ever.
Only a server with 128 sessions asks for spares, and it asks 100 devices a second, 5 s after they came. So a second death within some 20 s finds only a part of the crowd ready. A device on a slow link keeps none, and all of this needs format 37.

## Hundreds of gates

`stalled-gates.toml` has 300 gates, and three servers on one core. Its server stalls twice and then dies. Before, 86 gates fell behind at the first fault, and the worst got no receipt until trade had stopped.

Those gates had about a fortieth of a core each, which is all that their rows cost. A receipt waits behind up to eight pages, and a gate took seconds over those. It blamed its server, called the next, was sent eight pages again, and uploaded the same first scans again.
Now the time that a device takes to store a stage or a cut is not held against its server.

| one run each | the gates' cores | from a scan to the last gate: p50; p90; p99 | the three faults' worst 5 s for sales |
| --- | ---: | --- | --- |
| release 0.5.0 | 7.3 | 0.5; 3.8; 18.0 s | 3.1; 1.8; 0.9 s |
| with the steps above | 5.7 | 0.9; 13.0; 27.9 s | 1.5; 1.2; 1.3 s |
| and the storing time | 5.9 | 0.6; 2.6; 9.5 s | 1.6; 1.8; 1.2 s |

Other work took some of the gates' cores in the last two, so only those compare. These are from `seamline-lab table`, with the faults' windows. All three came to rest. We do not know that this is what the first report of 24 s had met.

## A starved server kept its devices

At full size, a server that lost 60% of its time handed its leads over in 3 s. Its 594 devices stayed for 10 s and then left at 25 a second, with receipts of 100 to 850 ms. The new leader was 70% busy, so it had no room, and its own receipts took 20 ms.
Now a starved server's devices follow their lead whether or not it has room, and the starved server calls itself full. That has a unit test, and has not been run at full size.

The first try, "Send a starved server's devices to the least busy host at once", did not wait for the lead. In the scene where starvation follows the site, that made seven moves where six are allowed.

## Wrong guesses

- *The 2,140 handshakes were hedges.* Devices changed servers 2,267 times in that run, since half of them go on to the new leader. So most were probably needed, and the dialer is as it was.
- *It is all handshakes.* The wake, which had been built for this very moment, cost over half as much, and mending it gained the most.

## What stands in the way

- **The election.** A dead leader is late after five ticks, although its refused connections say so at once. The root's seam has far voters, which judge nobody late, so it takes 1.1 to 1.25 s.
- **A gate with no CPU to spare** still answers its own scans late while it catches up: 8.6 s at p99 above. One piece may be 4 MiB, and a row costs it 13 to 15 µs.
