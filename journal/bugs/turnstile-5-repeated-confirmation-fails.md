# turnstile-5: a gateway on a full disk said `failed` to the repeat of a confirmation that stands

**Found by** the test pass over tills, gates and the gateway.

**How it showed.** The repeat had a new key. `failed` tells the app to reverse the charge.

**Cause.** The gateway had the receipt, and returned the error of the commit that keeps it under the key.

**Fix.** Only the confirmation's own failure is `failed`. Any other is `unavailable`, with the state `in_doubt`.

**Test.** The case `turnstile-5`.
