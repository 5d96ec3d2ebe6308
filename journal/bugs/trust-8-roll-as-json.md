# trust-8: `cluster show --json` failed once a shut-out had put a device on the roll

**How it showed.** `placement::every_server_is_replaced_while_one_device_sells_and_another_is_away` failed with "key must be a string".

**Cause.** The fix of [trust-2](trust-2-made-up-date.md) made the roll a map from key prints to dates. JSON has no such keys.

**Fix.** The roll is written as a list of pairs. Its bytes on the wire are the same.

**Cost.** None.

**Test.** `a_roll_can_be_shown_as_json`, and the process test above.
