# screens-3: the console's search box lost keystrokes

**Seen.** The console's browser test timed out now and then. Run three at a time on a loaded machine, with its message kept, it failed 3 times in 9. Each time a search had found nothing.

**Cause.** Each keystroke changes the address, and each change of address asks the server and then draws a new box with that address's text. The address changes at once, but its event comes later. An answer that came in between drew the box as it was before the keystroke, and the next letter went after that. Anybody who types quickly could meet it.

**Fix.** A page is drawn only if its address is still the current one.

**Test.** `browser::a_search_box_loses_no_keystroke` types in just that gap.
