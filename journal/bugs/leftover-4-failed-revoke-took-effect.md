# leftover-4: a `revoke` failed, and took effect later

**Found by** the writing of tests for the known issues.

**How it showed.** Just after two of three servers were killed, `revoke` said only "no server that has scope tour is serving". Once they were back, the till was revoked.

**Cause.** The last server logged the revocation, and stopped serving before it had a second disk. The command's next call failed, with the words of one that had sent nothing.

**Fix.** Once a command has begun to send a change, any failure but a refusal says that the change may still take effect, and to run it again. That covers every order, and the calls that revoke, accept, release, shred, remove a row, acknowledge or end a recovery. The outcome itself cannot be known, and taking a revocation back would be the unsafe side.

**Cost.** It also says so if nothing got through.

**Test.** The case `leftover-4`. The other commands share the two places that say it, and have no test of their own.
