# locks-6: a gate's old code revoked a reinstated till after a restore

**Found by** the test pass over the fixes of access.

**How it showed.** The till's received sales waited for `accept`.

**Cause.** The restore lost both the revocation and its reinstatement. A gate brought back only the first.

**Fix.** `reinstate` notes the codes that it answers in the directory's `changes`. `restore` takes them as answered, unless the device has been revoked again.

**Test.** The case `locks-6`.
