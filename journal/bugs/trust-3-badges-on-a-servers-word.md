# trust-3: a gate could not always tell a removed server's true badges from its false ones

This was left of [security-11](security-11-removed-server.md).

**How it showed.** In two ways.

- A gate that had not heard of a shut-out admitted codes that were forged with that server's key.
- A till enrolled after a backup, the cluster was restored, and the till's server was shut out before the till called again. The till was not on the roll, so gates refused its true codes as `revoked`.

**Cause.** Only a server vouched for a device's key, since the authority is away when a device enrols. In both cases the gate had that server's signature and nothing else.

**Fix.** A token has a secret key, which the authority signs and no server is shown. When its badge comes, the device signs that and its own key with the secret, and keeps only this *endorsement*. Every code carries it.
So a server's key forges nothing, whatever the gate has heard. A renewal cannot change the badge that is signed under, and a stolen device cannot endorse another.

For the second case, a gate takes an endorsed badge that is not on the roll if all this holds:

- A restore came between the making of the issuer's key and its [first](starts-1-second-shut-out.md) shut-out. Otherwise the roll is whole.
- The token was made no later than that key's incarnation.
- No other key is known to have used the token. For that, a shut-out after a restore puts every home's *bindings* of device to key in the topology. If a home is silent or there are 24,000, gates go by the roll alone, as before, and the command says so.

**What we did not do.** The token's key could sign codes itself, which would make them shorter than before. But used tokens lie in files and shell histories, and each would then print tickets. So the server's signature stays, as the proof that the token was used only once.
Believing every endorsed badge, with no roll, would have let a used token and a shut-out key pass a gate that refused them before.

**Cost.** The formats of tokens, codes, a device's credentials, the topology, `cluster.toml` and the answer to a roll call change. A code is 208 characters longer, about 670, and takes QR version 17 in place of 13. A token is 131 longer.
A scan recovers one more key and checks one more signature. After a restore and then a shut-out, the topology grows for good by 12 bytes for each device of the fleet, or 216 KB for 18,000, which every device is sent with each change.

**What no design ends while a device takes one server's word.** Each of these is two histories in which a device is shown the same bytes. A second server's signature would tell them apart: see [keys-3](keys-3-one-stolen-key-poses-as-a-server.md).

- Whoever has a server's key *and* all of a token can do what an honest enrolment does. A gate that has not heard of the shut-out admits that, as it did before.
  A gate that has heard now admits it in one case: the key and the token are both from before a restore, and no other key had been known to use the token at the shut-out. That is just what a till with a lost enrolment looks like, so its tickets cannot be admitted without it.
  The scan raises `TicketWithoutSale`, and a revocation ends it.
- To a device that has not heard, the key can pose as its server, and give it false receipts, rights and rows. Take one cluster in which that server is still a member and is cut off with the device, and one in which
  it was removed and a thief has its key and its disk. In the first the device must be served.

**Tried, and undone: servers taking an endorsement.** A device showed its token's signature after its certificates, and a host with no enrolment of it took that in place of one, by the gates' rule. The till then needed no operator.
But no server can tell it from a thief who has the shut-out key and a whole token from before the restore, even a used or an expired one, since that key makes up the date and the edition.
On processes, a thief with the token that the till had used read the site's orders and was enrolled, with no alarm, and the till was then refused. A sale that waits in quarantine is the lesser harm.

**What is left.** Two things.

- Servers do not take an endorsement, as gates do. So a till whose enrolment is lost is `unproven`, and its outbox waits in quarantine until an operator reinstates it.
- Where gates go by the roll alone, they refuse that till's true codes. One silent home does that to every home's tills, until `shut-out` is run again. So does a full list of bindings, and a full roll does it to any device that it has no room for.

`a_till_whose_enrolment_is_lost_before_the_shut_out_needs_no_operator` and `the_codes_of_a_till_whose_enrolment_is_lost_admit_however_many_devices_have_enrolled` are expected to fail.

**Tests.** In `stolen_servers::`, `a_gate_that_has_not_heard_admits_no_forged_code`, `the_codes_of_a_till_whose_enrolment_is_lost_admit_although_its_issuer_is_shut_out` and `after_a_restore_a_used_token_vouches_only_for_the_key_that_used_it`.
In `link`, `a_badge_counts_only_if_its_own_token_has_endorsed_it` and `no_server_is_shown_a_tokens_secret`. In `core`, `an_enrolment_passes_for_lost_only_if_a_restore_came_first_and_no_other_key_can_have_used_its_token`.

**Ending.** No shut-out makes gates refuse true codes unasked. `replace` leaves the server heard, with an alarm, and `shut-out` fails without `--accept-refusing-tickets`.
An unproven till still waits for a person, since a thief shows a server the same bytes. It is now in `cluster devices` and has an alarm, and `reinstate` merges its outbox.
Having the authority sign each device's key would end both. It was not built: enrolment would take two steps, and all of the present mechanism would have to stay for the devices and tickets of format 33.
The two expected failures became `a_shut_out_that_would_refuse_true_codes_needs_a_flag` and `a_till_whose_enrolment_is_lost_before_the_shut_out_is_named_and_delivers_once_reinstated`.
