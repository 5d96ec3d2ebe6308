# blind-4: a pending sale's own earlier claim could keep it from recalled seats for ever

**How it showed.** In seed 15063000052 of the simulator, a pending sale of two named seats stayed pending on a healthy cluster. Its role may hold three units, and the till held one. Another till handed the seats back every ten seconds, and got them again.
It takes a sale that needs over half of what its role has room for, and a holder that answers a recall more slowly than `recall_wait_ms`.

**Cause.** The seam recalled the seats and put the claim off, expecting the next try half a second later. But a server counts a claim that was put off as held for ten seconds, since a copy of it may still be granted.
Each try is a new claim, so the server let none by until then. By that time the other till had stocked up on the seats again.

**Fix.** After 24 turns in a row with no verdict, a pending sale *insists*: it sends the same claim again, which the server has counted already. Not counting such claims would let a device pass its limit.

**Cost.** Such a sale still takes some 20 s. From then on its turns last 5 s, for which it keeps what it has reserved. ([Now 20 s](twice-3-insisting-turn-too-short.md), under a role with a limit.)

**Test.** The scene `a_pending_sale_gets_recalled_seats_although_its_role_has_room_for_only_one_claim`, with the fail point `put-off-claim-blocks-its-retries`.
