# browser-1: a page confirmed sales after its site's data was cleared

**Found by** a model's test of browsers.

**How it showed.** Sales that were confirmed after the clearing vanished at the next reload.

**Cause.** Chromium unlinks the files and keeps their handles working.

**Fix.** Before each answer, and every 2 s, the worker looks for its first file in its folder, and ends if it is gone. Only a promise can look, so this is in TypeScript and not in `check_in_place`. A page never takes another device of that name for its own.

**A wrong guess.** `NotFoundError` does not prove a clearing. If Chromium cannot write a new file's name on a full disk, it gives that for every file until there is room. So the pool grows only if a spare file can take 64 KiB, and a look that cannot make a folder either fails the call as in doubt, and keeps the run.

**Test.** The cases `browser-1`.
