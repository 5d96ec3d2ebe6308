# boxoffice-2: a till voids a sale that it has shown as refunded

**Found by** the test pass on the box office.

**How it showed.** A desk refunded a till's last sale. The till showed the line as ended, and refused `void`. Offline, the same `void` paid out.

**Cause.** With no server, a void goes by the memo of the last sale, which only the till's own edits changed.

**Fix.** When an order, a `fetch`, an `audit` or a `gate_list` shows an ending of the last sale, the till saves a memo before it answers. A void also looks in every book that the till watches. A library's own `Device::fetch` goes past the till: in Rust, pass its rows to `Till::note_fetched`.

**Test.** `standings::a_till_voids_no_sale_that_it_was_shown_as_refunded`, with a kill after each way of looking.
