# lanes-1: a key with two large answers raised no alarm

**Found by** the test pass over the fixes of servers and readers.

**How it showed.** A basket of 200 lines sold twice under one key, and no alarm said so.

**Cause.** The fix of stress-9 compresses large answers, and the audit knew an answer only by its JSON.

**Fix.** It also knows a compressed one.

**Test.** The case `lanes-1`.
