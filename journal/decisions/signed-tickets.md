# Signed tickets, places and takings

**The problem.** Tried as a new user would, a ticket sold offline was unknown at any gate that had not synced with its till, exactly as a forgery was. A barcode was the sale's name, which could be guessed.
A party had to arrive together, a pass was for one day, and nobody could cash up.

## Proving who signed

A gate has the root's and the device issuer's certificates, and nothing of the till. Only the last option was built, so only its size was measured.

1. **A list of every till's key, synced to the gates.** It has the shortest codes. But a till that enrolled after the gate went dark is unknown, and 18,000 keys are over a megabyte on every gate.
2. **One secret for the site.** Any gate could then make tickets, and revoking one device would void everybody's.
3. **The till's X.509 certificate in the code.** It needs no change to servers, but is several hundred bytes before the ticket begins.
4. **Rebuilding that certificate from its few variable fields.** It would break on any change in how the library lays one out.
5. **A badge**: the issuer signs the id, home, role, edition and key once more, compactly, and the certificate carries that. Enrolment and renewal needed no new message.

With a badge, the code for seat `14C` of `arena` in the sale `north/friday/north/1017` was 465 characters. 192 of its bytes are two P-256 signatures and a key. Compressing the key would save 31, and recovering it from the signature 64, but `ring` does neither, and they would not pay for a second implementation of the curve.
Base32 is within 3% of base45 in a QR code, and has no spaces or punctuation for a keyboard-wedge scanner to mangle. **No code was printed or scanned from paper**: the size is checked against the standard's table.

The till's signature covers the badge. So a changed byte fails that signature first, and is `altered`, while an intact code of another cluster fails only the badge, and is `foreign`. No bytes are spent on naming the cluster.

Revocations were known only to servers. They are now in the topology, which every device keeps anyway, at eight bytes each.

## A revoked till's tickets

Refusing them all would revoke confirmed sales, and turn away everyone who bought from a handheld before it was stolen. Taking them all would let the thief print tickets. So the list decides: what reached a server is valid, and the rest is refused.
A revoked till's code for *another* till's sale is refused even then, since it could read its stall's orders.

## The alarm has no delay

An honest till that is offline and a dishonest one look the same until the first syncs. A grace period would be a guess, by a gate's clock. So the alarm is raised at once, once for each till, and ends by itself.

## Places

A person could be named by line and index, but an upgrade makes a new line, and must not admit anyone twice. So a sale's units are numbered straight through, and an upgrade's line inherits the numbers. Scans, endings and who is inside are then all
sets of numbers, kept as ranges, and a hostile row with a count of 2⁶⁴ costs nothing. The basket's numbers follow from its counts, so a sale stores none.

Scans were sorted by how many others their gate had seen. With exits that is wrong: the third of a party comes in after two scans, and goes out at a gate that has seen none, so the exit sorts first and the re-entry is refused. They are now sorted by a hybrid clock.

## Takings

A till's role may not read the ledger, and watching its own rows would send every sale back to it. It already left a memo for each sale, so that memo now has the amount, cashier and tender.
A site's takings are one prefix of the ledger. A payment for another day's or site's order is copied under that prefix, which costs a row only then.

## Rows

Positional rows could be read by an older app, which ignored the end, but not by a newer one, which missed a field. Now a row drops its trailing zeros and a reader puts them back. An empty field at the end is free, and absent means empty.
A version byte would have cost every row one, and tags one for each field.

A sale like the one that [was measured before](ticket-stamps.md#names), with a longer customer's name, took 257 bytes just before this change and 252 after: the ledger's value went from 21 to 18, the order's from 68 to 67, and the stock's from 23 to 22.
A till's user time for such a sale through JSON lines, over 20,000 of them, was 46, 51 and 58 µs before and 55, 57 and 58 µs after, run alternately on an overloaded machine. So it may be a few microseconds slower. `peak.toml` was not compared.
The keys are as they were, and are over half of the bytes. They could shrink only by a shorter stamp, which would collide sooner.

## Moving a device

Changing the home in a certificate would mean moving a bookmark, rights and an outbox between two sets of hosts, for something that happens once a week in the lorry. So a device empties itself and enrols as a new one.
It reuses its key, so that nothing has to be saved before the token is spent, and one rename replaces its database.

## What judges it

The checker's rules took the new cases in, and `workloads/gates.toml` drives them under faults. The simulator does not run the ticket layer, whose stamps and clocks are not seeded. It judges only that a device which knows that it is revoked confirms nothing.

## The chain of signatures

A code is capitals and digits, and starts with `SL1:`. The till signs it with its own key. Its badge has the till's id, home, role and public key, signed by the server that enrolled it, whose key the cluster's authority has signed.
The badge is also *endorsed* by a secret key in the till's token, which the authority has signed and no server sees. Every device can check all five signatures with what it got when it enrolled. So neither a server's key nor a used token can make a code by itself.

- Once the enrolling server is shut out, a gate that has heard so takes its badges only from devices that enrolled there, or whose enrolment a restore may have lost. It says `revoked` to any other.
- A revoked signer's code is good only if the list has the sale, and the signer made that sale itself or reprinted it before a move. Reprints that an earlier release's move put on the lists outlast the old id. Revoking a moved device's old id needs `--accept-refusing-tickets` once the server that is asked has heard of the move, and `revoke --on-site` asks no server.
- A gate says `forbidden` if the signer's role may not put tickets on its list, or if the list lacks the line and the role may not sell the item. So a till refuses such a reprint or transfer as `rejected`. A gate takes the word of a role that is newer than its last sync, and judges any other by what it last heard.
- The old code of a transfer or an upgrade is `left` at an exit only if it was not also refunded, and nobody is inside on the new one.
