# slips-5: some of a closure's failures told of a group that was not saved

**How it showed.** By attacking [promises-9](promises-9-shown-before-saved.md) with every sync of the disk held up. A closure's `SystemExit` in Python, or its `AssertionError` in Kotlin, came back at once with what it had read of an unsaved group.

**Cause.** `transact` held back only what derives from `Exception`.

**Fix.** It holds back whatever is thrown.

**Cost.** A Ctrl-C inside a closure waits for the disk. A second one does not.

**Test.** Python's `test_a_closure_raises_only_once_all_that_it_saw_is_saved`, and Kotlin's "a lambda throws only once all that it saw is saved". They ask the status, since a read waits for the disk by itself.
