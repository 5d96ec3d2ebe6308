# S3 and S6 to S12: the console's pages misled an operator

**Found by** the test pass on screens.

**How it showed.** Search boxes garbled composed letters, and missed `leeds/west-till`. A discarded device was advised a `reinstate`. Backquotes in a name became markup. Tables stopped at eight with no word, an outage read "0 of 0", and acknowledging twice erased a note.

**Cause.** A search drew a new page in the middle of a letter. The rest were cases that the pages did not handle.

**Fix.** A page waits for the letter. An alarm's words are plain text. The rest are said or kept.

**What is left.** An item is not found by its title, an unlimited one is in no list, and a scope stays green for six seconds after it stops answering.

**Tests.** `a_composed_letter_reaches_a_search_whole_and_a_discarded_device_is_not_advised_to_be_reinstated`, and the case `design-14` for the note. The changes of wording have none.
