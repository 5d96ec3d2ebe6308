# handover-3: what an earlier release's commands did after the backup was not named

**Found by** the test pass over the operator's tools.

**How it showed.** 0.2.0 imported an item after the backup. The recovery ended as whole, and a sale showed whose item was unknown.

**Cause.** A directory with no list of changes passed for one whose commands had changed nothing.

**Fix.** Such a command draws a tag in the directory, and this release now marks every tag that it draws. If an unmarked tag that is no token's follows those of all the backup's devices, the recovery lists a `lost_change`. Listing one for every old backup would be simpler, but then none could restore with no flag.

**What is left.** That release's `remove-row` draws no tag.

**Cost.** A needless flag after its `export` or `erase`, or a repeated `import` just before the backup.

**Test.** The case `handover-3`.
