# One format number, and golden files that guard it

This held until the first release. [Upgrades](upgrades.md) replaces the one number.

**Problem.** Encodings had changed under `format 1` and `seamline/1`. New servers took an old build's data, looked healthy, and failed at the first sale,
because encoded values do not describe themselves. There were several version constants, and nothing made anyone raise them.

**One number.** A row's encoding reaches the wire, both kinds of disk and backups, so separate numbers would mostly move together, and choosing which to raise is
one more thing to get wrong. The price is that a change to servers alone also makes devices' files unreadable. That must be split again once a release has to read the one before.
Tokens and the witness keep numbers of their own: a token is short-lived, and a witness that cannot be read only makes a device give up its rights.

**Guarding it.** These were only reasoned about.

| option | why not, or why not alone |
| --- | --- |
| Encode a sample value of each type | Well over a hundred types, many private. A new type or variant is missed unless somebody remembers it, which is the failure that we had. |
| Trace the types with `serde-reflection` | Needs every root type listed and reachable, samples for types that validate, and no two types of one name. |
| Compare the bytes of a simulated run | Any change of timing changes them. |
| **List the types from the source** | Chosen. It finds every derive by itself. It cannot see bytes that are laid out by hand, and it also fails on a mere renaming. |
| **Keep a stopped cluster, and go on from it** | Chosen too. It covers keys, frames, checksums and hashes on disk, but only those that its short day used. |

The two files that lay out the wire by hand are guarded by a digest of their code. Still unguarded: a tuple that is encoded in passing, or a change of meaning with
the same bytes, where the sample cluster does not happen to have one.

**The stamp.** A damaged `stamp` used to get the advice for another release's data. It now has a checksum, so the two are told apart.
