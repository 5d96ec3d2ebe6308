# native-7: an erased buyer stayed in the tables after the disk had been short of room

**Found by** a model's test of the native device.

**How it showed.** The buyer was in the tables' log 30 s after the erasure.

**Cause.** The upkeep's pause doubled at each failure, and a query that built the file again did not end it.

**Fix.** Such a query ends the pause, and every failure deletes the file, so no file waits out a pause.

**Tests.** `native-7` in `test_tables_room.py`.
