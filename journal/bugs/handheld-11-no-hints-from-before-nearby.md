# Neighbours never heard of what came before `nearby` was on

**Found by** the test pass on the device.

**How it showed.** The option was turned on in an outage. Used and refunded tickets got in at the next gate.

**Cause.** A hint was made only in its transaction, and only with the option.

**Fix.** On joining the gates' channel, a device makes hints of its outbox, in the background. Hinting its kept groups too was tried, and told gates of a refund that `--go-back` had undone.

**Test.** `scripts/test-cases handheld-11`.
