# deletions-2: two backups to one name destroy the last good one

**How it showed.** A second `backup FILE` began while one ran, and was interrupted. The first said "Backed up", and replaced the last good file with one that could not be restored.

**Cause.** Both wrote `FILE.partial`, and the second truncated it.

**Fix.** The draft is locked until it has its name, and is emptied only under the lock. The second command is refused.

**Cost.** None.

**Test.** `a_second_backup_to_one_name_is_refused_and_harms_neither_the_first_nor_the_next`, in `crates/control/src/backup/file.rs`.
