# counter-1: a clean exit confirms pending sales, and tells nobody

**Found by** a second test pass on clients.

**How it showed.** An app closed standard input while a backlog was settling. Hundreds of sales were confirmed with no `settled` event.

**Cause.** The process ended its output and then closed the device, and went on settling meanwhile.

**Fix.** It stops settling first, and sends the events of what is settled. If the app has closed standard output, the events of the batch under way are still lost.

**Test.** `pipelining::a_till_whose_input_ends_tells_of_every_pending_sale_that_it_settles`.
