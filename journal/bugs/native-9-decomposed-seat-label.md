# native-9: `orders` did not find a seat whose label is decomposed

**Found by** a model's test of the native device.

**How it showed.** A sold `É1` was listed under neither spelling.

**Cause.** The filter was composed, and the table had the label as it was created.

**Fix.** Items and seats are composed as they are filed. The recipe keeps its name, since [no file of format 36 is kept](native-5-tables-from-a-live-backup.md), and a new name would make apps declare their books again.

**Tests.** `test_tables_spellings.py`.
