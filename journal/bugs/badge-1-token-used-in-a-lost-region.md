# badge-1: one token made two devices after a give-up

**Found by** a model's test of tokens and revocations.

**How it showed.** A supervisor enrolled while its region was cut off, and the region was given up. The same token then enrolled a second supervisor, with the same id.

**Cause.** Only the lost enrolment said that the token was used.

**Fix.** A token has no date, but it names its home's hosts. One that names a server which is shut out is refused as expired, if its home's seam was forced or is about to be. A device whose enrolment has survived may still ask again.

**What is left.** A token that names only surviving servers, used through one of them while its home's seam was in the lost region behind a backlog. Likewise one that is used on both sides of a force. A host that meets the second key raises `GroupForged`, and names the device.

**Tests.** The cases `badge-1`.
