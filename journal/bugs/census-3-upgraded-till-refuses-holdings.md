# census-3: a till that was upgraded offline refused what it held

**Found by** the check of the fixes.

**How it showed.** A line that 0.1.0 had just sold failed as `unavailable`.

**Cause.** A till of 0.1.0 has no catalog, and a counted line with an unknown listing had to say whether it admits.

**Fix.** A till whose own catalog has yet to arrive sells what it holds by its lines, as 0.1.0 did. A counted line [must now say](tills-that-went-by-old-news.md) whether it admits. While offline it saves a pending sale likewise.

**What was left.** Another site's items, [until their listings were saved](listings-1-held-item-of-another-site.md).

**Test.** The case `held_item_is_refused_offline.py`.
