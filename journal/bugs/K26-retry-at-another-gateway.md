# K26: a retry at another gateway sells again

**Found by** a reading of the manual.

**How it showed.** A retry that reached another gateway of the site sold again. If the first sale had already arrived there, the retry was told that another till had the name, and that nothing was sold.

**Cause.** Each gateway looked only at its own keys.

**Fix.** A gateway watches the keys of all its site's gateways. If there are others, it hears every receipt before it acts under a new key that names a sale, and repeats a sibling's answer to the same request. Commits and changes to stock are left out, since two shops may send the same one under one key and mean both.

**Test.** `sibling_gateways::a_retry_at_another_gateway_gets_the_first_answer`.

**Cost.** A gateway with a sibling keeps that one's keys too. Each new key takes a round of questions to the servers, and up to 5 s while they cannot all be heard.

**What is left.** A first try with no receipt, or a second gateway that is cut off. Having a seam decide each key would close both, but a gateway that is cut off could then sell nothing, and it promises to. `so_does_one_whose_first_gateway_is_cut_off` is expected to fail.

**Measured cost.** The check of the fixes, on a busy machine, saw the median sale go from 0.01 to 0.2 s once a second gateway had started, and sixteen clients from 696 to 64 sales a second. That lasts after the second gateway has gone.
