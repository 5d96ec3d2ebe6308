# coda-5: a recovery named an earlier release's command from before its backup

**Found by** the test pass that tried to break [the fix of third-3](third-3-earlier-import-after-finalize.md).

**How it showed.** The backup lacked nothing, and the recovery asked for its flag. An `import` of 0.2.0 had been undone by `--go-back`, or its `export` had never reached a server.

**Cause.** Each unmarked tag counted if it followed those of all the backup's devices.

**Fix.** A restore notes the directory's last tag. For a backup of the new incarnation, tags up to that one are settled, as that time's noted changes are. A backup taken during a recovery settles no more than the one before it. So the needless flag does not recur either.

**What was left.** A command that never reached a server costs the flag once. Noting the last tag at each backup would end that, and was rejected unbuilt: the tag of a killed `export` looks just like that of an `import` which is waiting for a server and runs after the backup. That recovery would wrongly end as whole.

**Cost.** One line in the directory for each restore. An old command that drew its tag before a restore, and first reaches a server after the next backup, is not named.

**Test.** The case `raising-7`. The guess from tags went when old commands were [no longer served](../decisions/no-live-old-programs.md).
