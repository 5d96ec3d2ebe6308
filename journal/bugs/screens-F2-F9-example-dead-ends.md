# F2, F3, F5 and F7 to F9: the example app misled its cashier

**Found by** the test pass on screens.

**How it showed.** An offline void gave back a seat that the till then refused. A refunded seat of its block was not held again. A used ticket was transferred with no warning, and a gate's flag named it twice. Cashiers saw the library's errors, and no sign that a reservation had run out. A small phone cut the code and the buttons off, and a print had both tills.

**Cause.** Each was a case that the app did not handle.

**Fix.** It now handles each.

**Tests.** `examples/festival/test/second-thoughts.test.ts`. The wording of errors has none.
