# deletions-4: the last host deletes the last copy as it starts

**How it showed.** One host was away until the floor left it behind, and the other two lost their disks. The survivor dropped the scope as it started, and no server had it.

**Cause.** A server whose log skipped ahead deleted all its scopes. The floor says that two hosts had each when it rose, not that any has it now.

**Fix.** It sets them aside. The new copy arrives as a spare beside the old rows, and replaces them only once it is whole and covers them. The same goes for a whole copy whose replay fails, and a whole copy that is
no longer wanted waits for two hosts to have the scope. If no copy comes, `cluster show` and an alert say so, and `backup --accept-missing-edits` reads the old rows, though never over an earlier backup.

We did not let the old rows go back into service. The logs no longer say what the scope was sent meanwhile, so its seam might grant again what it had granted. A restore freezes the stock, and is made for a lost history.
Nor did we have the server refuse to skip until it sees the other hosts. That would keep it from its other scopes, and what it sees can be gone before it has copied.

At first a scope with no rows was still dropped. A stock scope has none while it sells from its first deal, and without it no backup of the other scopes could be taken. Now only a server with no rows at all drops them
(`the_last_host_of_a_scope_with_no_rows_lets_the_others_be_backed_up`). Restoring old rows had [a bug of its own](keeping-2-old-rows-seam.md).

**Cost.** A server that was left behind needs room for its largest scope twice, writes each copy twice, and begins a copy again if it restarts. The format changes.
Edits to that scope from after the survivor went away are still lost: that takes three faults.

**Test.** The scenes `the_last_host_keeps_its_old_rows_and_a_backup_brings_them_back` (`skip-deletes-scopes`) and `rows_that_were_set_aside_are_replaced_once_a_host_is_back`.
On processes, `the_old_rows_of_a_scopes_last_host_can_be_backed_up_and_restored`.
