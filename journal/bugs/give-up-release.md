# give-up-release: `release-frozen` ran during a lost region's roll call

**How it showed.** `give-up-region` said that nothing could be released while a till was waited for. `release-frozen --accept-selling-twice` then released the seat which that till had sold. It also spoke of a backup, and told the operator to make new certificates, although nothing had been restored.

**Cause.** The command knew nothing of the roll call.

**Fix.** It refuses until the roll call is over, and names the command that lists the tills. Its warning and its last advice go by what has happened.

**What is left.** Servers do not refuse an app's own `release` request during a roll call.

**Test.** The case `give-up-release`.
