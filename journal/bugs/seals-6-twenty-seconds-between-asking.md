# seals-6: a device stayed offline for 20 s after its site came back to its only host

**How it showed.** A reader that could reach one server was `unavailable` for about 20 s, after its site was moved off that server and back.

**Cause.** A server that is no host was asked for the way again only 20 s after its answer, since each answer ended the attempts on hosts, and a slow one takes 12 s.

**Fix.** An answer no longer ends an attempt that has reached its host. Sparing the others too failed a scene: a call that was made with no network then blocked its host for 12 s. The pause is 20 times what the answer took, between 3 s and 20 s, so a thin link is spared as before. A device that reaches none of its hosts, but quickly reaches another server, now costs a handshake and a topology every 3 s.

**Tests.** Those of `uplink::dialer`.
