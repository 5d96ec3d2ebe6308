# webshop-5: `refund 1 #1` refunded the whole sale

**Found by** the test pass on connectors.

**How it showed.** The prompt dropped all from a `#` on, of notes and values too.

**Cause.** It split lines as a shell does.

**Fix.** Only a line that begins with `#` is a comment.

**Tests.** The case `webshop-5`.
