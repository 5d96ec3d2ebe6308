# native-3: a till dropped received sales and kept its SQL tables

**Found by** a model's test of the native device.

**How it showed.** With 19 MiB free and 39 MiB of tables, a till dropped its kept groups, and a restore of the cluster lost them.

**Cause.** Kept groups shrink below 48 MiB of room, and the tables went only below 16 MiB.

**Fix.** Whatever is dropped for room goes by `table_files::room_without`, which counts the tables as free. They are deleted when that room is needed, also by a salvage.

**Tests.** `native-3` in `test_tables_room.py`.
