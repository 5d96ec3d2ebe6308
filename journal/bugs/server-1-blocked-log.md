# server-1: a server whose disk blocked kept its gates, and said that it was ready

**How it showed.** A gate said `synced` and had 1 of 11 sales. Every claim was `unavailable`, and `/readyz` said that all was well.

**Cause.** Only the log judges a server's condition, and its thread was blocked. The store believed its last summary for ever, and went on sending heartbeats.

**Fix.** The store counts its own ticks since that summary. Past the stretched `peer_timeout` it takes itself for isolated, and sends its devices away.

**Cost.** None.

**Test.** `a_gate_leaves_a_server_whose_log_is_blocked` in `testing/sim/src/scenes/standstills.rs`, with the fail point `blocked-log-goes-unnoticed`.
