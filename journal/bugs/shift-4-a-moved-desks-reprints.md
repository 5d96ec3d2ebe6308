# shift-4: gates refused a moved desk's reprints

**Found by** the test pass over the operator's tools.

**How it showed.** A desk reprinted a till's ticket, and was moved. Its old id was revoked, as the runbook says. The gate had the valid ticket on its list, and said `revoked`.

**Cause.** A gate refuses a revoked device's code for another's sale, since a thief can print any order that it can read. Nothing told a moved device from a stolen one.

**Fix.** A device keeps a memo of each line that it reprints. Its move writes those to the gate lists, from format 35. A gate takes a revoked signer's reprint if its list has both the line and that row.
The key fits the pattern by which roles may add a line to any sale, so no role changes. Earlier releases do not take it for a sale's row.

| option that lost | why |
| --- | --- |
| Admit any revoked signer's code whose line is listed. | Built. The case passed, but a stolen desk's reprint was admitted too. |
| Admit all the codes of a device that says it has moved. | A tampered one can say so. And a device is also moved because its key has leaked. |
| Write the row at each reprint. | Whatever a thief printed before the revocation would stay valid. |
| Let every role write the row. | A tampered till could take its stall's tickets for good. A desk can already, by a transfer. |

**Cost.** A reprint of another's sale waits for one sync of the disk. Its memo stays until `forget_day`. A move writes an empty row for each reprinted line and day, which archives leave in place.

**Since replaced:** see [guessed identities](guessed-identities.md).

**Tests.** The cases `shift-4`. One of them checks that a stolen desk's reprint is still refused.
