# kiosk-3: a pending seat of another site was confirmed with no days

**Found by** the test pass over clients and connectors.

**How it showed.** After a partition, a weekend seat became a ticket for Friday.

**Cause.** The claim did not wait for the listing, whose fetch was repeated only once a minute by then.

**Fix.** A pending sale is not claimed for until the listings that it wants have come. They are asked for every two seconds.

**Cost.** Such a sale stays pending while its site's catalog cannot be read.

**Test.** The case `kiosk-3`.
