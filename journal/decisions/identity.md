# Identity: who may connect, and as whom

## The problem
A server works out a device's writer and holder ids from who the device is, and believes whatever another server sends.
So a device must not pass as another device, and above all not as a server. Three facts shaped the rest:

- Handhelds are enrolled at a site, when the operator and their secret are elsewhere.
- Addresses say nothing: devices roam, and sites sit behind NAT and proxies.
- Clocks are wrong. A handheld with a flat battery boots in 1970, and a saved edit's only way out is a connection.

## Options
These were reasoned about, not measured. Only the choice was built.

| option | why not |
| --- | --- |
| One CA whose key every server holds | One stolen server could mint more servers, and tokens, for ever. |
| One CA kept by the operator, who signs each device | Enrolment then needs the operator online, or the device's private key travels inside the token. |
| A shared secret or bearer token per device, over server-only TLS | Every server needs the table of secrets before a device can connect, also a server with an empty disk. |
| Tokens as random numbers in a replicated table | Making a token would need a running cluster, and 18,000 unused ones would be 18,000 rows. |
| Ordinary certificate lifetimes | A wrong clock at either end would strand an outbox. |

## The choice
- The operator keeps the **root**. It signs servers, tokens and one **device issuer**, which every server holds. Since [security-11](../bugs/security-11-removed-server.md) each server has its own.
- The issuer carries an X.509 name constraint that excludes servers' names. The TLS library enforces it, so there is no
  check of ours to forget. `a_stolen_device_issuer_cannot_make_a_server` forges such a chain, and sees it refused.
- A device's certificate carries its whole `Identity`, so accepting a connection reads no table.
- A **token** is signed terms: the identity, an expiry, the root certificate and the hosts' addresses. The home's seam binds it
  to the first public key that presents it. The same key may ask again, because the answer can be lost.
- Certificates are checked as of one fixed date. A token's expiry goes by a wall clock: a server's, over days, and
  a device that is told "expired" still asks the other hosts.
- The wire's version is agreed by ALPN, so a mismatch is a clear error before any frame is decoded, and costs no round trip.

## What it costs
- TLS never finds a certificate expired or revoked. A device's session judges that: see [permissions](permissions.md).
- A stolen server can mint devices, operators included. It could already write any row.
- A token is long, since it holds the root certificate: paste it or scan it.
- In TLS 1.3 the caller finishes first, so a refused certificate shows at its first receive, not at `connect`.
- rustls now marks its ring provider as deprecated, for lack of post-quantum key exchange. We kept it for its small build on
  handhelds. It is named in one function.
