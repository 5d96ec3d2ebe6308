# erasing-1: a revoked till's uploads keep a customer's name

A server keeps each quarantined group as a row, `$quarantined/<writer>/<sequence>`, and nothing removes that row after an accept or a discard.
An erasure blanks the order that an accept has merged, and not this copy.

**Open.** `seamline erase --matching` fails while any group is undecided, so no accept brings a name back unnoticed.
Blanking the copy in the erasure's merge would not commute with the write of that copy. The likely fix is for the server that finishes an accept or a discard to remove those rows.
