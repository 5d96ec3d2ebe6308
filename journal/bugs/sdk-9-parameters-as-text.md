# sdk-9: a decimal or a date matched nothing in SQL

**Found by** a model's test of the SDKs.

**How it showed.** In Python, `sum(worth) > Decimal(100)` found no rows. A `Date` did the same in TypeScript, and Kotlin rounded a huge integer.

**Cause.** JSON made text of them, which SQLite puts above every number.

**Fix.** Python and TypeScript refuse what JSON has no type for, and Kotlin an integer beyond 64 bits.

**Test.** The cases `sdk-9` and `sdks-agree`.
