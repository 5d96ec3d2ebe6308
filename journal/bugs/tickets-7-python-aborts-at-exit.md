# tickets-7: Python sometimes aborted as it exited

**How it showed.** `FATAL: exception not rethrown`, and status 134, in up to a third of runs on one core.

**Cause.** Python ends a daemon thread wherever it is. If that was inside a callback from Rust, the unwinding met Rust's guard against panics.

**Fix.** At exit the SDK refuses other threads' calls, and waits until no thread is inside the bindings.

**Cost.** An exit waits for a closure that is running, for up to 5 s.

**Test.** `test_python_exits_cleanly_while_a_daemon_thread_is_in_a_closure`.
