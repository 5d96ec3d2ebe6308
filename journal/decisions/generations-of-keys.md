# Generations of a server's keys

**Problem.** [K41](../bugs/K41-old-key-outlived-its-renewal.md): after `renew-server`, the old file still started a server that was given every row. Certificates named a server only by its number and its incarnation.

Only the last row of each table was built. The others were reasoned about.

| how to name the old key | verdict |
| --- | --- |
| By its hash, from the old file | The directory may have lost that file, or never had it. Each renewal would add an entry for good. |
| A new number for the server | That is `replace`, and copies all its data. |
| **A generation that the authority signs into the new certificates** | Earlier releases ignore it, and a certificate with none is of the first. One entry for each server ends all its earlier keys. |

| when to end it | verdict |
| --- | --- |
| In the command | The server still runs on it. An operator who renews all three files before restarting any would stop the cluster. |
| By a second command | The default would leave the key alive. |
| **At the new key's first handshake** | A peer refuses the old key from then on, and repeats an order to the root's seam until that is agreed. |

| where to keep it | verdict |
| --- | --- |
| A new row of the root | A restore, a force and `cluster.toml` would each need another merge. That is how revocations have been lost before. |
| **In the roll of `Distrust`** | It is already a map that merges by the greater value, on all those paths, and no encoding changes. The price is that the generation sits in a field that is meant for a day. |

**Cost.** `renew-server` now needs the root's seam, and puts the devices that enrolled at that server on the roll, as a shut-out does: about 13 bytes each in the topology. Without that, an honest till would be `unproven` after a restore that lost its enrolment. Each device with a certificate of the old key is renewed once.

**What is left.** A commission has no generation, and gates of format 33 must read it. So the old key still signs badges and seals. The operator's commands do not check the generation of a server that they call. A server with an empty disk takes the old key until it has heard from a member, as it does a key that is shut out.
