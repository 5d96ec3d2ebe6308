# screens-2: a hung console looked healthy

**How it showed.** With its server stopped, the console went on showing "3 of 3". After a hang of 15 s it stayed frozen for 57 s.

**Cause.** Only a failed request marked the page. A request had no timeout, and was followed by a rest four times as long.

**Fix.** Each part of a page is dimmed, with its age, once it has gone 8 s unconfirmed for any reason. A rest lasts at most 4 s.
A short timeout was not enough: it would have stopped a large cluster's slow pages from ever loading.

**Test.** `browser::the_console_says_that_its_figures_are_old_while_its_server_hangs`.
