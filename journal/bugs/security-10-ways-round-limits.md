# security-10: four limits could be got round

| name | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| `holds` | With `hold_max = 4000` a till held 28,000. | A hold under way stopped being counted when another claim with its number was refused. | A refusal for want of permission ends no count. | `allowances::reused_numbers` |
| | Two more ways, found by reading. | A claim that the role does not limit could reuse the number too. And the right that confirms a cancellation names the next claim, and so passed for its answer. | A claim under a counted number is taken for a retry. Only a right with units answers a claim. | the same |
| `demand` | A till that took 300 units had an honest one trimmed from 3,260 to 0. | While a top-up was open, all its stated demand was believed. | Only what it holds, and asks for beyond its stated stock, is. | `tally::tests` |
| `watches` | A gate that watched the same rows again and again took up to 69% of the store's thread, and was not named. | Scans were not charged. | They are, to an account of their own, and wait while that is overdrawn. | `device_limits::catching_shapes_up_is_held_to_the_budget` |
| `token` | A revoked token still got a certificate and a badge. | Enrolment did not look at the rulings. | It does. A revoked device that had enrolled may still ask again with the same key, until it is discarded. | `device_limits::a_revoked_token_enrols_nobody` |

**The cost.** A device's catch-up is now sent at 8 MiB a second at most, by `device_bytes_per_s`, and a long one lists it as slowed. The account is separate so that a backlog does not hold up a till's rights, nor a catch-up its sales.
Enrolment has a new refusal.

**What is left.** Changes that are sent from a server's memory are not charged. A server that has not heard of a revocation still enrols the token, as a device that is barred once it has.
