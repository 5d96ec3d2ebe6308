# census-5: a new price for an unlimited item needed its seam

**Found by** the check of the fixes.

**How it showed.** With the seam paused, `import` could not reprice an item that was already unlimited.

**Cause.** `set_all` asked the seam for every change that says `unlimited`.

**Fix.** It asks only for items that are not yet listed so. The seam gives no stock to those that are.

**Test.** The case `unlimited_price_needs_the_seam.py`.
