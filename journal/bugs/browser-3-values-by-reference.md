# browser-3: a page saved other values than it was given

**Found by** a model's test of browsers.

**How it showed.** A reused `Date` or `Uint8Array` saved its last value in every row, and a tagged decimal was saved as `{}`.

**Cause.** `pack` passed on by reference all that was not a plain object, before it looked for `toJSON`.

**Fix.** It calls `toJSON` first, and copies the rest on the spot.

**Test.** The cases `browser-3` and `sdks-agree`.
