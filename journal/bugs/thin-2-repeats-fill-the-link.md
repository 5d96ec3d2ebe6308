# thin-2: repeated claims filled a thin uplink, and no pending sale ever settled

**How it showed.** In the first hundred seeds of the simulator's new theme, Thin. A till with 40 pending sales and an uplink of 3.4 kbit/s still had all 40 after an hour.

**Cause.** Each claim was sent again every second, and one copy of them all took four. So the queue grew without end, and every answer came after its turn was over. The more pending sales, the wider the link that this could happen on.
A large stock request was likewise sent again every 3 s, and failed after 30 s while its first copy was still arriving.

**Fix.** A device that has asked for more than 2 kbit/s would carry sends a `Ping` behind that. While the `Pong` is over a second late, it [repeats nothing](../../crates/device/src/uplink/congestion.rs), and starts no pending sale's claims.
A pending sale's later turns last four of those round trips. A request that has been sent only once gets its 30 s again whenever the server says that something is arriving.

**Cost.** Two new messages, so the format changes. A device that asks for little never pings. On a congested link, a claim that a server has lost is made good only after the pong.
While its server keeps giving credit, a read that was lost is noticed later.

**Tests.** The scene `many_pending_sales_settle_over_a_thin_uplink` (`repeats-fill-a-thin-link`), and the scripted `a_large_stock_request_is_neither_repeated_nor_given_up_while_it_is_on_its_way`.
