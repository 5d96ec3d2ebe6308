# uncovered-7: a till that asked another server the way is not let in by its site

**How it showed.** A site had no uplink, and its hosts restarted. A till with mobile data asked a server elsewhere the way, and then waited for its own hosts until the uplink returned.

**Cause.** The device stored any server's later topology, and a host keeps a device waiting that knows more than it does.

**Fix.** The device takes a topology from a server that is no host only if it names other hosts for its home. A scope cannot move while its hosts are cut off.

**Cost.** Such a device hears of other changes only from its hosts.

**Test.** `a_server_that_was_only_asked_the_way_is_believed_only_if_it_names_other_hosts`, among the device's scripted tests.
