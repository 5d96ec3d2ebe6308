# TypeScript's `device.unwatch` threw a `TypeError`

**Found by** a new test of a gate that has dropped its list.

**How it showed.** The call threw for a shape that was watched.

**Cause.** The method is synchronous, and its request waits for the disk.

**Fix.** The addon blocks until that is saved.

**Test.** "a gate with no network admits by a signed code" in `sdk/typescript/test/selling.test.ts`.
