# K41: a server's old key outlived its renewal

**Found by** the review of known bugs and limits.

**How it showed.** After `renew-server 3` and a restart, the old file and an empty disk made a server 3 that was given every row.

**Cause.** Nothing told two keys of one server apart.

**Fix.** [Generations](../decisions/generations-of-keys.md). The first use of the new key ends the old one for links in both directions, for consoles and for devices' certificates. It still signs badges and seals, so a leak still calls for `replace`.

**Tests.** The case `K41`, and `stolen_servers::renewed_keys`.
