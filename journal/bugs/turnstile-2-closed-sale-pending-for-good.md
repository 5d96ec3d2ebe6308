# turnstile-2: a sale that was declined as closed was pending for good after `--go-back`

**Found by** the test pass over tills, gates and the gateway.

**How it showed.** It was pending in the backup, and its till had declined it since.

**Cause.** Such a row keeps its need, and `is_settlement` took only rows with none. A server's answer to a role that may not read the row had the same mistake.

**Fix.** It takes that row too. The till writes the same value again, so the reason stays `closed`.

**Test.** The case `turnstile-2`.
