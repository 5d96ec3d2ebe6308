# again-1: a closure that returned its edits unmade committed half a group

**How it showed.** By attacking [slips-6](slips-6-generator-expression.md). In Python, a closure that made one edit and returned the rest as a `map`, a `lambda` or a `partial` was committed without them.
So was a generator expression that reached the transaction through a helper or a bound method. The same went for a function or an iterator helper in TypeScript, and for a `Sequence`, a `Flow`, a `Lazy` or a lambda in Kotlin.

**Cause.** Each check knew only some forms.

**Fix.** These are a misuse, and nothing is written. Python follows what the result refers to, so it refuses just those iterators and functions that lead to the transaction, also inside tuples, lists and dictionaries.
The other two cannot look inside a function, so a transaction may not return those types at all. A read still may.

**Cost.** In TypeScript and Kotlin, a harmless function or sequence must now be made after the call. They look only at the result itself, and not inside it.
No SDK can tell of lazy edits that a closure drops, or puts in an object of its own. If they are ever run, they fail as a misuse.

**Tests.** `test_a_result_that_has_yet_to_edit_commits_no_half`, "a closure that returns its edits as a function or a lazy iterator commits no half", and Kotlin's "a lambda that returns its edits unmade commits nothing".
