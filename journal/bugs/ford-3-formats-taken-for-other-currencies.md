# ford-3: `import` took `SFr.` and `VAT` for other currencies

**Found by** a model's test of [the fix for signs](field-12-signs-of-other-currencies.md).

**How it showed.** A workbook in francs with the format `SFr.` or `fr.` was refused, as was one in pounds that showed `inc. VAT`. Release 0.4.0 read them.

**Cause.** The table had only `Fr`, and any three capitals passed for a code.

**Fix.** The table has those spellings, and the names of six taxes are passed over. Any other three capitals are still refused, since they may be a code.

**Test.** The case `ford-3`.
