# uncovered-2: a host is replaced when its site's uplink returns

**How it showed.** After an outage longer than `replace-after`, a site's hosts 4, 5 and 6 became 5, 6 and 7, with no alarm. In the next outage it had only two.

**Cause.** A scope with no quorum was left alone, but its hosts' silence was counted. Once two were heard again, the third had been silent for the whole outage.

**Fix.** A host is replaced only once its scope has also had a quorum for that long.

**Cost.** A host that really died in an outage is replaced ten minutes after it ends.

**Test.** The scene `no_host_is_replaced_because_its_sites_uplink_returns`, with the fail point `outage-counts-as-silence`.
