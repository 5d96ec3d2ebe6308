# stress-13: one long order stopped the stream, the export and the gateway

**Found by** the test pass on bad input.

**How it showed.** An order with a transfer and a chain of 10,000 upgrades took minutes to show.

**Cause.** Each line's holder was found by walking its ancestors, and each step searched all lines.

**Fix.** Holders and origins are found for all lines in one pass. Scans find their lines in an index too. Two products of sizes beside it are now bounded: an order repeats 4 MiB of holders, and its records of CSV 32 MiB of customer and notes. Beyond those, a line says where the details are.

**What is left.** A reader still holds all of one sale's rows at once. By reading, two steps still cost a product: one line's scans times its endings, and one line's heirs times its runs of places.

**Cost.** Beyond 4 MiB the SDKs show an empty holder, which is found by way of `replaces`.

**Tests.** The cases `stress-13`.
