# device-13: loose notes took sales × notes in every reader's memory

**How it showed.** One till made 1,000 sales under one name, and 1 MB of loose notes. Another device's `audit` passed 500 MiB within a second.

**Cause.** Each note was copied to each sale of its name. The search by customer, and the events of `watch_audit`, also read all the namesakes again for each one.

**Fix.** With more than eight namesakes and over 2 KiB of notes, a list keeps the notes in an entry of their own, which says why. Reading one order still shows them all. The two other readers read each name once.

**Cost.** Such a list does not show those notes on each sale.

**Test.** `long_loose_notes_are_not_copied_to_many_namesakes`, in `books/pages.rs`.
