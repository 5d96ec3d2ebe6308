# Devices of 0.1.0 misjudge some transfers, exits and spellings

**Found by** reasoning, as each of those was mended for later devices. It ended when such devices were [no longer served](../decisions/no-live-old-programs.md).

| what an old device does | judgement |
| --- | --- |
| It refuses a seat in another spelling. | It sells nothing, and the right spelling works. |
| It orders exits by clocks. | With a slow clock it says `duplicate` of a guest who has left, as it did in its own release. |
| It ignores a revocation until that is agreed. | Promise 103 is about servers, and holds. |
| It admits a crossed transfer past some 1,400 of one sale. | That breaks promise 105, but a till stops at 500, so it takes three tills that each transfer one sale hundreds of times out of contact. |

The first three are decided by the old library's own code. The bound in the last keeps a forged sale from stalling a server. Updating the app ends all four.

**Test.** `scripts/test-cases raising-2` shows that they are kept out.
