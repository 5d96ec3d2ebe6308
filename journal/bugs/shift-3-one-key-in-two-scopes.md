# shift-3: a key that another scope had used hid a lost withdrawal

**Found by** the test pass over a day's operation.

**How it showed.** The recovery ended as whole, and withdrawn units were in stock again.

**Cause.** The restore listed the backup's outcomes by their keys alone, and each seam has keys of its own.

**Fix.** A keyed outcome is listed with its scope and the fingerprint of its changes. Stock scopes count as the root, which sends requests on to them.

**Test.** The case `shift-3`.
