# The console asks, and keeps no books

**Problem.** Any server must show the whole cluster, quickly, with 18,000 devices and 2 million items, and cost nothing while nobody looks. But a server hosts only a few
scopes, knows only its own sessions, and must not know what a ticket is.

**Options.** Only the last was built. The others were reasoned about.

1. *An operator's device inside each server.* It needs a database, an enrolment and a session, and shows nothing when its home is down, which is when one looks.
2. *Totals and indexes kept as groups are merged.* Every sale would pay. And a second scan is two rows from two gates, which only ticketing can recognise.
3. *Read-only questions over the operators' TLS port.* The console is its own crate, which the binary hands to the server's admin port. It calls every server, its own
   too, with a certificate that can only look. `seamline status` is the same code with the operator's certificate. The stock sums are the device's report, made generic
   over where its pages come from.

**Measured.** `seamline up --servers 6` with 40 sites, 2 million items from `seamline import`, and 18,000 idle devices from the console's `fleet` example. One client asked
server 5 for random pages for 30 s. All on one 32-core machine that had other work, so the worst cases are mostly waits for a core, and the two runs are not a fair pair.

| page, median and worst in ms | the fleet fetched in the request (load average 120) | in the background (load average 50) |
| --- | --- | --- |
| servers and scopes | 1, 196 | 1, 103 |
| a search of devices | 7, 2,030 | 4, 68 |
| 25 items of a site | 17, 1,792 | 6, 295 |
| 25 items of the root, each dealt to 40 sites | 455, 1,485 | 77, 907 |
| a map of 10,000 seats | 40, 3,056 | 7, 1,985 |
| alarms | 35, 3,090 | 1, 182 |

In the second run 16,493 of the devices were still connected, since that example never redials, and the first request took 289 ms. The console's thread used 1.35 s of CPU
in those 30 s, and none once the client stopped. A search for alarms through 500,000 order rows took 5.9 s, nearly all of it deliberate pauses.

**Wrong guesses.** I took a two-second cache of the fleet to be enough. It is, for the servers, but every page needs the fleet, so one request in a few waited for 46 calls.
It is now refreshed behind the last answer. And a restore first drew new secrets, until a test that polls both incarnations showed that this locks the monitors out just then.

**Left open.** A pass reads every day that a scope keeps, so with a season's data, pending sales and second scans are minutes old. Choosing a day would mend that. An item's
sums read each of its open loans, and no item above had any: one that all 18,000 devices hold was not measured.
