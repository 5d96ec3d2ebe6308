# Keeping out apps of format 35

This replaces the bar in [exact money at old tills](exact-money-at-old-tills.md#currencies).

**Problem.** Release 0.4.0 served those apps, and screened what they were shown. Testers found [four ways round the screens](../bugs/money-7-apps-of-format-35.md). The options below were only reasoned about.

| option | outcome |
| --- | --- |
| Mend each screen | Every later field that changes a sum would need another. |
| Bar it as expired, so that it still uploads | The app says "expired", and asks for a reinstatement that does not help. |
| Fail the handshake, as for formats 33 and 34 | The server never sees a certificate, so no alarm, recovery or roll call could name the device. |
| **Complete the handshake, and say goodbye with a reason** | Chosen. The old app shows that reason, keeps its outbox, and goes on calling. |

**The cost.** Its sales are on one disk until it is updated, and a gate hears of no refund. So `finalize`, which cannot be undone, lists the devices first and needs a flag. A cluster that is already at format 36 has no such step: each upgraded server keeps them out, and the others go on serving them. The new `seamline status` names them before any server is upgraded.

**Left as it was.** A revoked app is let in, since it should hear that and stop. An old app can enrol, since no refusal that it can read would be true. It is then named like the rest.

**Not stored.** Servers know a device's format only from its calls since they started. A row for it would be unknown too, for every device that has not called an upgraded server. So `finalize` lists the silent devices apart, and does not stop for them.
