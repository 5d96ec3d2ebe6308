# operator-4: `erase --matching` succeeded and missed a received order

**Found by.** The test pass on the operator's commands.

**How it showed.** Two servers that were cut off had the order. The command said that no order named the buyer, and exited with 0.

**Cause.** Its device synced with one server.

**Fix.** It takes [a census](../decisions/every-receipt.md) before it searches, and fails if that does. So does `remove-row` without its flag. `export` takes one too, and says when it may lack sales.

**Test.** `every_receipt::no_command_decides_without_two_servers_that_are_cut_off_and_each_does_without_one`.
