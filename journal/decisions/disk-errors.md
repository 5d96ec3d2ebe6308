# After a disk error, start afresh in the same process

**Problem.** Any disk error ended the process. That is safe, but devices and operators were told nothing, a supervisor would restart it into the same
error for ever, and a damaged state needed a person.

**Options.** Only the last was built; the others were reasoned about.

- *Handle each error where it happens.* Every write would need an undo, and a sync that failed once may succeed later without the bytes. Rejected.
- *Exit, and leave a marker for the next start.* It needs a supervisor, needs room for the marker, and has nobody to answer `/status` meanwhile.
- *Drop the state machine, keep the ports, and start another.* The only recovery path is then the one after a crash, which the simulator already runs.

**What counts as damage.** Only a bad checksum, a malformed record, a digest that does not add up, or a state file that is gone. An I/O error never does,
however often it repeats, since it may pass: a disk with an unreadable sector therefore needs a person. Even a damaged state is only moved aside, until the
server is whole again. If the "damage" were a bug that struck all hosts at once, deleting would have destroyed the scope. For the same reason a log record
that has a good checksum and cannot be decoded keeps the server down, and is not cut off.

**Litter.** Every start used to open a new file in each log, and opens a lane that all servers must track. Now a log goes on in its last file, no start is
tried until a 4 MiB test write syncs, and the pause doubles while runs keep failing.

**The scrub** runs on the state machine's thread, a tick's share at a time, through the same reads as a copy. At 2 MiB/s, a server's 20 GB take under three
hours. Its effect on latency has not been measured. It reads through the system's cache, so it finds rot only in what is not cached, which is the cold data
that it is for.

**Not done.** A server with a full disk cannot prune its own log to make room: pruning needs the floor, and so a running server.
