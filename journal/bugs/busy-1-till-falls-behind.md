# busy-1: a busy till fell behind, and stayed there

**Found by** `workloads/busy-tills.toml`.

**How it showed.** At 138 actions a second, even a note took over a second.

**Cause.** A refund or an upgrade kept the one turn of all calls while it asked a server.

**Fix.** [Only calls about the same thing wait](../decisions/a-busy-till.md).

**Test.** The case `busy-1`, and `order_of_calls::`.
