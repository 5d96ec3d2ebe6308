# New keys for servers, devices and the root

**Problem.** No command renewed a server's certificate. And `seamline move` looked like a way to rotate a device's, but it enrolled the old key again.

| key | to replace it | the old key |
| --- | --- | --- |
| a device's | `seamline move` with a new token for the same site. It now saves a new key before it uses the token, so it can still be repeated. | ends when its id is revoked |
| a server's, as a routine | `seamline cluster renew-server`, and a restart on the same data | still works, so it must be destroyed |
| a server's, after a leak | `add-server`, `replace` and `shut-out`, as before | is refused |

**Why a renewal does not end the old key.** Badges, seals and shut-outs name a server's key by the server's number and the incarnation, in types of format 33. A gate of 0.1.0 could not tell two keys of one number apart, so the only rotation that it honours is to a new number. Ending just the key's links to its peers was rejected: it would look like a revocation, while the key went on signing tickets.

**Why a device does not keep its id.** An enrolment binds one key for good, and the roll of a shut-out rests on that. If the old key could vouch for a new one, a thief could do so first.

**What the root would take.** It was not built.

1. Every check takes one root: TLS, tokens, warrants, commissions, badges, and the seals of roles, scopes and revocations. Each would take a list, which the old root extends by signing the new, and which the topology carries to devices.
2. The cluster's name, in each server's stamp and each backup, and the fingerprint key are derived from the root. They would have to be stored instead.
3. Each device needs a new warrant, which only the operator can sign, and each server a new identity.
4. Devices of 0.1.0 know one root for ever, and printed tickets lead to the old one. So that can be dropped only once those devices have enrolled again and those tickets' days are over. Until then a leaked root is as strong as ever.

**Later.** A renewal now ends the old key for peers, consoles and devices' certificates: see [generations of keys](generations-of-keys.md).
