# clients-7: TypeScript's `setItem` changed another item

**Found by** the test pass on clients.

**How it showed.** A copied listing's `item` took the place of the one that was named.

**Cause.** Each method spread its options over its arguments.

**Fix.** Arguments now come last, in every method.

**Tests.** The case `clients-7`.
