# WebSockets for browsers

## The problem

A browser cannot open a TCP socket, or show a certificate that it made itself. But a device's identity and the servers' countersignatures rest on the cluster's own TLS.

## The choices

These were settled by reading, and not built both ways.

- **The cluster's TLS runs inside the WebSocket.** A server gives the bytes to the same acceptor, so there is one way to know who calls. The cost is a second encryption, if there is an outer certificate.
- **A port of its own, with a lobby of its own.** Behind a proxy all browsers share an address. That may be a peer's too, and then strangers would take the places that are kept for it.
- **A server sends at most 4 KiB in a message.** A browser shows nothing of a message until it is whole, and a device leaves a server that seems silent.

| how a browser learns a server's URL | new state | devices of format 35 |
| --- | --- | --- |
| a field in the topology | | cannot decode it, so no |
| inside the address | | cannot dial it, so each link needs its own topology |
| a list beside the topology | an order, a row, a message and a record on the device | unaffected |
| **one pattern in the token, filled in from the topology** | none | unaffected, since only `token --browser` has it |

With the pattern, added, moved and far servers need nothing. Its limit is that all the URLs must be of one form, which a proxy can always arrange.

## A wrong guess

The first `nginx.conf` took nginx's default protocols. Debian 12's nginx leaves TLS 1.3 out of those, and the test's client speaks no other.
