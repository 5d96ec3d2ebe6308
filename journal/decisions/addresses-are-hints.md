# Addresses are hints

**Problem.** Three servers that restarted at new addresses dialled the old ones for ever, with every disk intact. A till ignored a new token's addresses. A site whose DNS went with its uplink did not sync after a restart. And a name whose IPv6 address dropped packets was never tried over IPv4.

**Choice.** TLS proves who answers, so a wrong address costs only time. One [address book](../../crates/link/src/addresses.rs) in the dialer serves servers, devices and commands, and no protocol code knows of it. A dial races, 250 ms apart:

1. the agreed address, and any other that the configuration file or a token gives. Whichever answered last goes first;
2. the IP address at which a name last answered, unless the name has resolved by then.

Different addresses race through the whole handshake, since another machine may take the call at the old one. One name's IP addresses race only to connect, or a thin link would carry two handshakes.

**Telling everybody.** All of this was reasoned.

| option | why not |
| --- | --- |
| A server announces the address in its own file. | A file may hold a private address so that the server can bind, or be stale. |
| Any command publishes the addresses that work for it. | An operator's file may name tunnels on localhost. |
| `cluster set-addresses` publishes the file's, once each server answers there. | Chosen. A device that was told a mistyped address could not be told again. |

Commands rewrite `cluster.toml` from the placement, which would have undone the operator's edit before the first new token was made. They now keep its addresses, unless the members have changed since it was written.

**What remains.** A token names only its home's three hosts, and helps only with servers that the device already knows by id.
