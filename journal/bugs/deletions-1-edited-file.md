# deletions-1: one edited file makes another site's hosts delete their scope

**How it showed.** While a site was cut off, the root's leader ran with a file that did not list it. When the uplink returned, all three of the site's hosts dropped their scope.

**Cause.** Until the first change, the members were whatever each start's file said. The leader took its short list for every server, and raised the floor past the site.

**Fix.** A file is believed only with `--found`, and is then stored. A restore stores its placement too. Any other start with no stored placement has version 0, and learns the cluster from its peers.
It goes by the file only if a majority of the servers in it have no placement either, and none in reach has one. Servers also compare the members and hosts that they were founded with, and
while two differ, no floor rises and no order is taken. Even a wrong floor would now [delete nothing](deletions-4-last-host.md).

We first meant to agree the founding placement as version 2 before the floor first rises. But an emptied leader with the edited file would then have had the whole cluster agree its mistake.

**Cost.** A server with an empty disk waits for one report before it copies anything. Reports have one more field, so the format changes.

**Test.** The scenes `an_edited_file_changes_nothing_even_on_an_empty_disk` (`edited-file-is-believed`), `a_server_that_was_founded_with_another_file_raises_no_floor_and_takes_no_order`
(`founding-files-uncompared`) and `servers_that_have_all_lost_their_states_go_by_their_files`.
