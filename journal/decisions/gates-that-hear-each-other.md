# Gates that hear each other

## The problem

With a site's uplink down, each gate was alone. On `workloads/dark-gates.toml` with the option off (seed 7411), 52% of repeated or voided entries got in, and 17 honest ones were refused.

## Hints, or servers on site

The figures for servers are from an earlier study of release 0.1.0. Outposts were only designed.

| | hints | three hosts on site | outposts behind a bridge |
| --- | --- | --- | --- |
| hardware for each site | none | three servers | three boxes |
| in the dark: scans, refunds, revocations | yes, as advice | yes | yes |
| in the dark: receipts, claims, seats, enrolling | **no** | yes | yes |
| what the uplink must carry | what the devices send and watch | the whole cluster's log: 4,000 sales a second elsewhere filled 20 Mbit/s | 0.7 Mbit/s |
| promises | all as they were | all, but no log anywhere is pruned meanwhile | promise 3 is weaker |
| a stolen one | is a device | is a member of the cluster | can read and write any scope |
| cost | about 8,800 packets and 9 MB a second on a site's Wi-Fi, at 250 hints a second | | some 3,600 lines |

So hints are for every site, and hosts on site remain for one that must sell seats in the dark. The study guessed 1,200 lines for hints. They took nearly three times that.

## The choices

[The crate's page](../../crates/nearby/README.md) has the design. The first three were settled by arithmetic, and not built both ways.

- **Flooding to all** would be 235 hints a second, times 450 devices, times 7 links. So only gates flood, and tills send inward.
- **A signature for each hint** would take a latecomer 100,000 checks. A signature for each page takes about 1,700.
- **Dropping a hint when its row comes** would leave nothing for a gate that is switched on in the dark. So a row only hides its hint.
- **Plain mutual TLS** shows a device's name, role and site to anybody who calls. So devices prove themselves inside the session.

## What the runs changed

All are of `dark-gates.toml`, with 900 devices on 16 cores, own disks, and no LTO. The seeds and the rest of the build differ from row to row.

| | seed | wrongly admitted | wrongly refused | tap to gate, p99 |
| --- | --- | ---: | ---: | ---: |
| the option off | 7411 | 52.5% | 17 | 145 ms |
| the first version | 13 | 22.1% | 12 | 7,234 ms |
| passports spell their keys out, and answered calls are paced | 13 | 0.91% | 6 | 2,311 ms |
| two ways that share no device, and a beat of 30 ms | 7411 | 0 of 4,163 | 0 | 372 ms |
| steadier relays, and three of the cores kept for the servers | 58203 | 0 | 0 | 188 ms |
| the same | 91377 | 0 | 0 | 226 ms |

The first version met its figures in the simulator at once, where processors take no time. On real processes, recovering keys from signatures took most of the time.
The deeper cause was that every relay passed a hint to its two best neighbours, so a refund went through dozens of tills, and each checked its author's passport.
With the two ways and the beat, a simulated site's packets fell from 14,800 a second to 8,800, and a hint's p99 rose from 72 to 128 ms.

The simulator later found gates beyond a relay going over a second without a hint, while new links made the tree flap. The audit found [a blackout that took every address](../bugs/nearby-1-a-blackout-took-every-address.md).

A gate that joins after 100,000 scans takes 5.7 s in the simulator, at 20 Mbit/s. As a real process it then had 15.7 MB of its own, against 11.1 MB without them, and at most 45 MB with the program's code.
The audit twice timed it at over 12 s, but by the file's last write, which later notes of addresses also move. It now times the pages alone, and has not been run since.

## Not done

A third fresh seed was not run.
Nothing has run on a radio or a phone, so the cost in airtime and battery is unknown. Hints flow even while the uplink is up, which leaves no gap when it fails.
A gate gets each hint from several neighbours. Sending the bytes along a tree, and only names elsewhere, would save most of the 9 MB a second.

## Addresses, and a revoked neighbour

Link-local addresses of IPv6 will do. A device that lacks the address that it was given still opens, and finds its neighbours once it has that address. If another program has its port, it takes any other, which `ready` shows.

After a revocation on site, the hints that gates already have from that device count until a server tells them of the revocation. From then on, only what the device had uploaded counts.
