# give-up-release: `release-frozen` ran during a lost region's roll call

**How it showed.** `give-up-region` said that nothing could be released while a till was waited for. `release-frozen --accept-selling-twice` then released the seat which that till had sold. It also spoke of a backup, and told the operator to make new certificates, although nothing had been restored.

**Cause.** The command knew nothing of the roll call.

**Fix.** Servers refuse every release until the roll call is over, and name the command that lists the tills. They do so after the release's census, so that an operator's flag of a moment ago counts. A repeat of a request that was decided still gets its answer. The command's warning and its last advice go by what has happened.

**A first fix** put the refusal in the command. An app's own `release` request then still freed the sold seat.

**After a restore** there was no such gap. During a recovery servers pass on no request to change stock, so an app's request times out.

**Tests.** The cases `give-up-release`, and `test_an_apps_release_waits_for_a_recovery`.
