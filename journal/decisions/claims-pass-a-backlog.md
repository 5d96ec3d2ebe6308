# Claims pass a backlog

**The problem.** Behind 3 MB of photos on an uplink of 1 Mbit/s, an online till refused a shirt as `unavailable`. Servers let a claim pass its till's uploads, but it first had to arrive, and it was behind up to 1 MiB in the socket and the network: 8 s.

Only the last option was built.

| option | why not |
| --- | --- |
| A smaller upload window | Receipts take as long as a commit, so it slows a backlog whenever disks are slow. And one group of 512 KiB takes 4 s by itself. |
| A second queue in the sender, with `TCP_NOTSENT_LOWAT` | It bounds the socket, and not a proxy or a radio's buffer. |
| A second connection | The two share that buffer, and a device has twice the handshakes and failures. |
| **Pieces that the server answers as they arrive** | Chosen. It needs format 36. |

The window is what the link has carried in its round trip and 150 ms. It is in the shell and the server's connection, so neither state machine knows of it, and the simulator does not run it. To them it is a claim that passes uploads, as in the server's own queues.

Uploads of under 16 KiB a second go whole, so an ordinary till costs a server no more messages.

| link | a claim waited | waits | the backlog takes |
| --- | --- | --- | --- |
| 1 Mbit/s, a proxy on loopback | past its 4 s | 0.5 s for two sales, on a busy host | 24.7 s, where its bytes need 24.0 |
| 64 kbit/s and 300 ms, in the unit tests' model | | under 1 s, once the window has shrunk | at most 4% longer than its bytes |
| 16 Mbit/s and 600 ms, the same | | under 1 s | at most 4.5 s longer, while the window grows |

**What is left.** Receipts stay in order, so a sale behind a photo has one copy until the photo is through. The first 48 KiB go before the link is known, which is 6 s at 64 kbit/s. A grant still waits behind a catch-up on a thin downlink.
