# K51, K52, K53, K56 and K58 to K61: forgeries and floods (open)

**Found by** the review of known bugs and limits.

**How it showed.** Each takes a tampered device. The table has them.

**Cause.** Hosts take edits without waiting for each other, and keep bounded state.

**Options.** [K56](K56-twin-at-another-site.md) is now partly fixed, and K59 has an attempt, below. The others were only reasoned about: there was no time to try them in code.

| bug | what would end it | why not |
| --- | --- | --- |
| K51: a made-up ticket from before a restore raises no alarm | Checking it against its right | A restore folds the loans, and an archive removes the sale. An honest ticket has no more behind it. |
| K52: two hosts each take a different group of one name | A name that is the group's hash, or agreement before each receipt | The first changes every stored version. The second gives no receipt in a split. |
| K53: a name is reused much later | Some bits for each group, for good | [That was the first design](bounds-1-fingerprints.md), and its state grew without bound. |
| K56: two sites that are out of touch enrol one tag | A longer tag, or agreement in the root | [Devices of format 33 write the short one](limits-19-shared-tag.md), and a site must enrol with no uplink. |
| K58: tampered devices hold a sale up | Rights that travel apart from cuts | [It is a new part of the protocol](limits-16-one-device-delays-others.md), and was not tried. |
| K59: a device has its limits at each host | A third at each, or a count that hosts share | An honest till uses one host, and would get a third. Hosts that are out of touch share no count. |
| K60: one device fills every disk | A quota | A device past it could never deliver its sales, and promise 97 lets it only be slowed. It is slowed and named. |
| K61: a stolen gate writes false scans, or relays nothing | A scan that proves the code was seen | A gate also admits by name, from its list. A relay that is the only path can always be silent. |

**The attempt at K59.** We had each host let a device have claims under way for only a third of its `units_max`. On processes a single claim of 10 units, which its role allows, was then refused at the first host, as an honest till's would be. It was dropped.

**Tests.** All are expected to fail. K51 is in `forged_books`, K56 in `namesakes`, and K52, K59, K60 and K61 in `dishonest_roles`. K59's dear turns have theirs again in the `sync` crate's `dear_uses`. K53 and K58 have theirs in the simulator's `bounds` and `standstills`. Nothing shows K61's silent relay, or K51's archived sale.
