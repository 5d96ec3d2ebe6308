# ops-10: a server said `repaired` while its damaged seam log was still on the disk

**How it showed.** One bit of a seam log rotted, and the server mended it and said `repaired`. Then a voter died and this server restarted. It found the damage again, and refused a true vouch.

**Cause.** The damaged file stays for the batches in it until a checkpoint has them, which may be 15 s later. The lanes' log notes the gaps that it has reported, so it has no such fault.

**Fix.** A server is not repaired while that file is there, and it asks for the checkpoint as soon as it has caught up.

**Test.** `a_server_that_says_it_is_repaired_has_no_damage_left_to_bar_a_vouch`.
