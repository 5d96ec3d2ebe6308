# outside-18: gates did not meet on a network with only IPv6

**Found by** the test pass on problems that users of other products have reported.

**How it showed.** Two gates with plain `--nearby` both admitted one ticket.

**Cause.** "Every network" was `0.0.0.0:0`, in the command line, Rust, Python and Kotlin.

**Fix.** It is `[::]:0`, which takes both families on every system, and falls back to IPv4. A device tells of only four addresses, so those of IPv4 come first, and one stands for each network of IPv6. Link-local addresses of IPv6 are still not used.

**Cost.** `ready` shows `[::]:PORT`, and the port is open on IPv6 too. `--nearby 0.0.0.0:0` gives the old behaviour.

**Tests.** The case `outside-18`.
