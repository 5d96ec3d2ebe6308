# twice-3: a pending sale that insisted could still miss its recalled seats for ever

**How it showed.** By running the scene of [blind-4](blind-4-put-off-claim-blocks-its-retries.md) with slower holders. With a round trip of a second, the sale was still pending after five minutes, on a healthy cluster.

**Cause.** An insisting turn lasted 5 s, and each had a new claim. The role's limit counts the last one for 10 s, so a claim got through only for the last moment of every other turn.
The seats came back just after that, and the other till had stocked up on them again by the next.

**Fix.** Under a role with a limit on units, such a turn lasts 20 s.

**Cost.** Such a sale keeps its other lines from customers, and its place among the 64 that are claimed for at once, for 20 s at a time. Other roles are as before.

**Test.** The scene `it_is_settled_however_slowly_and_whenever_they_come_back`, with the fail point `insisting-turn-ends-too-soon`.
