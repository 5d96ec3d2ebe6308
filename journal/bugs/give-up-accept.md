# give-up-accept: an operator's orders overtook a lost region's roll call

**How it showed.** A check of promise 114 ran `cluster accept` for a revoked till while `give-up-region` waited for devices. Another site was shown that till's resale of a seat without the refund before it, and servers counted a double spend. Trying the other orders showed that `cluster release` freed a seat which the revoked till had sold, with a receipt, in the region's last moments.

**Cause.** The roll call parks what devices upload. An accepted group and a release go into a lane by another way. And a census cannot ask a lost region for its receipts.

**Fix.** A host refuses to accept or release anything of a home that the roll call awaits. [Frozen stock](give-up-release.md) is refused by the same rule. `discard` merges and frees nothing, so it is still taken.

**Cost.** A revoked till that nobody reinstates ends the wait only by the flag, as before. Its sales are now accepted after that.

**Tests.** The cases `give-up-accept`.
