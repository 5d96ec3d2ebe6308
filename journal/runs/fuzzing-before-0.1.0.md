# Fuzzing before 0.1.0

`scripts/fuzz [SECONDS [TARGET...]]` runs libFuzzer on the targets in [testing/fuzz/](../../testing/fuzz/src/targets), with overflow checks on and no sanitizer. It needs `rustup toolchain install nightly`.
Seeds come from a real server
and replica. Inputs go up to a frame's limit: 32 MiB for what servers send, and otherwise 2 MiB. `to_server` also has seeds at each limit. One fails if it panics, takes 20 s, or brings Rust's heap past
128 MiB and 64 times its own size. These are each target's last long run, on one core of a busy machine, when inputs were at most 16 KiB:

| target | decodes | and feeds it to | executions | seconds |
| --- | --- | --- | ---: | ---: |
| `to_server` | a device's messages | a lone `Server`, which must not stop | 527,401 | 601 |
| `to_device` | a server's messages | a `Replica` that is selling | 2,414,198 | 601 |
| `peers` | a stream of peer frames; batches with zstd | a `Server` (batches only) | 2,233,553 | 601 |
| `operator` | the operator's calls and answers | a `Server` (calls only) | 1,244,349 | 601 |
| `backup` | a backup's label and pieces | assembling and restoring | 7,907,648 | 601 |
| `backup_file` | a backup's file, raw or with a right checksum | reading it | 7,009,882 | 601 |
| `link` | frames, enrolment requests and answers, tokens, certificates, PEM files | a TLS port on loopback; dialers | 602,069 | 601 |
| `logs` | lane and seam logs, raw or with right checksums | `Server::start` | 2,030,378 | 601 |
| `state` | a server's state rows | `Server::start`, and a device's visit | 226,910 | 601 |
| `books` | a seam's own rows | a leader's decisions, forced or not | 344,487 | 601 |
| `device_store` | a device's records and its witness's value | `Replica::open` | 5,510,455 | 601 |
| `device_files` | a device's real files, damaged anywhere | `Device::open`, and a commit | 51,469 | 601 |
| `tickets` | ticket keys and rows; the CSV catalog | the books' readers | 4,467,899 | 601 |
| `requests` | JSON lines, and the bodies of the gateway's requests | the checks that make needs and offers of them | 18,748,161 | 601 |

None of those runs failed. Earlier ones found five panics, all now fixed, and none that a device could cause in a server: a backup's piece of an unlisted scope, a lane log that
repeats a batch, a right under a key that is not its own, and overflows in a device's stored group number and count of runs. Writing the targets also showed that a backup's
piece could decompress without limit. It is now held to 32 MiB.

No target excuses any panic. A seam whose own rows pass every checksum and yet make no sense [stops with an error](../../journal/decisions/unsound-rows.md). Making that so turned up a
sum that a device with `change_stock` could overflow in a leader, which is fixed too.

**Not covered.** What lies behind the checksums of a device's files, other than its records. HTTP itself and TOML, which libraries parse, and the query strings of the gateway
and the console. The format of RocksDB. Raft's and the other peer messages are decoded but not acted on, because servers trust each other.
