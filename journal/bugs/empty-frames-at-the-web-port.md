# empty-frames: callers with no certificate kept a server's cores busy

**Found by** a model's test of browsers.

**How it showed.** Four callers sent empty continuation frames to the web port, and kept over three cores busy for 25 s.

**Cause.** The port counted empty messages and each message's size. A message that never ends and has no bytes is in neither count.

**Fix.** The socket is metered below the WebSocket. Reading uses up an allowance of 128 KiB, which only messages with bytes restore.

**Tests.** `a_caller_that_sends_only_empty_frames_is_cut_off`, in the system tests of the web port.
