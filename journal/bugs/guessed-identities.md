# Guessed identities

Each of these took indirect evidence for who a device is, and each fix had added another guess.

| the guess | how it failed | now |
| --- | --- | --- |
| A namesake that was certified earlier has been replaced. | It was only offline, or of the same second, and the app reversed the charge of a sale that stood. | Another device's reservation is always in doubt. |
| A moved device's reprints can be told from a thief's by rows that its move writes. | Not after two moves, or a change of role. | A move revokes nothing, and revoking a moved id needs a flag. Stored rows still count. |
| A gateway that has found no answer is the first to see a key. | The answer was a 202. | [Each key has one gateway.](../decisions/one-gateway-for-each-key.md) |

A revoked former id also kept erased buyers after a restore, since its groups were back in an outbox that no cut ever empties. The view does not lay those groups on top, so a round of erasures now blanks them where they are.

The SDKs called a doubt `Offline`, which says that nothing was done. It is now `InDoubt`.

**What is left.** A name with no stamp means the till's own reservation. A role that may not read `$device/` cannot see a namesake, and so answers `ended` for such a name. `revoke --on-site` asks no server, so it cannot know of a move.

**Tests.** The cases `kiosk-6-later`, `unseen-36`, `unseen-37`, `second-6`, `shift-4`, `shift-4-twice` and `former-3`, and `moving::stored_reprints`.
