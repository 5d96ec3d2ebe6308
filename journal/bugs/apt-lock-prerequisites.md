# apt-lock: `install-prerequisites` failed while another program held apt's lock

**Found by** the review of stalls.

**How it showed.** The script ended at once with "Could not get lock".

**Cause.** `apt-get` does not wait by default, and its option for that does not cover `update`.

**Fix.** Both calls are repeated for up to ten minutes while that is the error. Any other still fails at once.

**Tests.** The cases `apt-lock`, with a mock of `apt-get`.
