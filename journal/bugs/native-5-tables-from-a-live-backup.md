# native-5: tables from a backup of a working device gave wrong answers

**Found by** a model's test of the native device.

**How it showed.** A row said `done`, and SQL said `open`.

**Cause.** A later log was laid over an earlier file. Each page's checksum was right, and the witness showed no restore.

**Fix.** A close puts one random tag in the tables and in the device's database, and an open goes on only from a file with that tag and no log. So a kill now costs a rebuild, and so does the first open after format 36.

**Tests.** `native-5` in `test_tables_damage.py`, and `tables_equal_a_plain_scan_through_kills_restores_and_erasures`.
