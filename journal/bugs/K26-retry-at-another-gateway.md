# K26: a retry at another gateway sells again

**Found by** a reading of the manual.

**How it showed.** A retry that reached another gateway of the site sold again. If the first sale had already arrived there, the retry was told that another till had the name, and that nothing was sold.

**Cause.** Each gateway looked only at its own keys.

**Fix.** A gateway watches the keys of all its site's gateways. If there are others, it hears every receipt before it acts under a new key that names a sale, and repeats a sibling's answer to the same request. Commits and changes to stock are left out, since two shops may send the same one under one key and mean both.

**Test.** `sibling_gateways::a_retry_at_another_gateway_is_told_which_has_its_key`.

**Cost.** A gateway with a sibling keeps that one's keys too. Each new key takes a round of questions to the servers, and up to 5 s while they cannot all be heard.

**Since replaced:** see [guessed identities](guessed-identities.md).

**Measured cost.** The check of the fixes, on a busy machine, saw the median sale go from 0.01 to 0.2 s once a second gateway had started, and sixteen clients from 696 to 64 sales a second. That lasts after the second gateway has gone.
