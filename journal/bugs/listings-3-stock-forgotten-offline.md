# listings-3: an offline till forgot that an item has stock

**Found by** a reading of the code.

**How it showed.** A till that had sold the last cap, or had been told of its stock, sold three more offline by a line that said `"unlimited":true`.

**Cause.** Offline it went only by the rights that it still held.

**Fix.** It keeps a memo of each item that it has sold by rights, or whose stock a server has told it of.

**What is left.** An item that it has never heard of. [The decision](../decisions/a-tills-questions.md) says why.

**Test.** The case `listings-3`.
