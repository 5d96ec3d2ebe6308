# The TypeScript SDK stands on the JSON requests

**The problem.** All six peers have a JavaScript SDK, and Seamline had none. But every call already had three hand-written copies, in `crates/ffi`, Python and Kotlin,
and a fourth in the JSON requests. The ticket API was still growing, so each new copy would tax every later change.

| option | what was found |
| --- | --- |
| UniFFI's generators for Node | Both were at UniFFI 0.31, and we are on 0.33. Not run. |
| Start `seamline device --json` as a child | Nothing to compile, but it ships the server's binary, and a transaction could not read: a closure cannot cross a pipe. Not built. |
| A napi-rs class and record for each of Rust's | As much again as `crates/ffi`, to be edited for every new field. Not built. |
| **napi-rs over the JSON requests** | Chosen. A new request or field needs a TypeScript type, and no Rust. |

The command layer moved out of `cli` into `api` for this. `crates/node` adds only what JSON lines cannot carry: closures, and handles to live queries and indexes.

**Which thread runs a closure.** A transaction's closure runs with the device locked, and JavaScript runs only on its own thread. If requests ran on a tokio thread, that thread
would hold the lock while it waited for JavaScript, which might itself be waiting for the lock in a read. So Node's event loop polls the requests, and a closure is a plain call.
A request is polled once as it is made, which is why `read` and `status` need no promise, and why a transaction shows in the very next read.

**What it costs.** Every call, and every read inside a closure, is encoded as JSON and parsed again. That has not been measured. The types are written by hand, and only the tests
hold them to the answers. Fields keep the JSON's `snake_case`, since a general renaming would also rename the keys of a customer or a note.
The dialogue settles pending transactions itself, so an app has no loop to forget, but also no closure at settlement, which Python has.
