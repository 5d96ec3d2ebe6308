# third-3: an earlier release's `import` into a finalized cluster was lost unnamed

**Found by** the test pass that tried to break [the fix of handover-3](handover-3-commands-of-an-earlier-release.md).

**How it showed.** The recovery ended as whole, and a sale showed whose item was unknown.

**Cause.** That fix looked only at backups below format 35. The old command is a device, so it works after `finalize` too.

**Fix.** It looks at every backup.

**Cost.** Its needless flag lasts until a backup has a device that enrolled later.

**Test.** The case `third-3`.
