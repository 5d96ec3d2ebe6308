# W10: an imported pass was paid for, and had no code

**Found by.** A model's review of the documented limits.

**How it showed.** A counted item whose line said neither `admits` nor `days` was sold as goods.

**Cause.** Nothing asked which it was.

**Fix.** `import` refuses such an item if it is new, unless `--goods` is given. That breaks catalogs which worked, on purpose. The option writes nothing, so a sale's line can still say `admits`. No sale is refused, and `create_items` does not ask: an app that makes its own items also writes their lines.

**Test.** `scripts/test-cases W10`.
