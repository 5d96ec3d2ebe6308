# oncall-7: an erased buyer stayed in restored servers that do not host the site

**Found by.** A model's test of the operator's tools. It traced `parked-and-erased`.

**How it showed.** After a restore of a short backup with a parked sale, the name stayed in some servers' files for good.

**Cause.** The erasure's request to rewrite the files could be served during the restore, before a server's copy had dropped the other sites. Such a server never merges the parked row's removal, so nothing asked again.

**Fix.** Each copy asks again after it has dropped those scopes. So it no longer matters when the first request is served.

**Test.** `scripts/test-cases oncall-7 parked-and-erased`.
