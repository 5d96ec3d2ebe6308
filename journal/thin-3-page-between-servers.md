# thin-3: a server is never rebuilt over a link on which a page takes 30 s (open)

**How it showed.** [server-4](server-4-thin-link.md) gave it as a cost, but the README did not list it. In the simulator, a copy of 1 MB at 48 kbit/s had not ended after half an hour. It has not been run on real processes.

**Cause.** A server gives up a peer's link if one frame takes 30 s, and a copy gives up its source after 32 s at most without a page. A link for bulk is also closed 20 s after the system has taken its last bytes.

**Why it is open.** No fix was tried. The first limit could be on silence, as it now is for devices. But a copy cannot see that a page is arriving, and a longer patience would also wait for dead sources.

**What to do.** Lower `page_bytes`. Nothing is lost.

**Test.** The scene `a_copy_gets_through_however_long_a_page_takes` is expected to fail.
