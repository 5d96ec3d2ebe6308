# upgrade-2: a change of members put dead addresses back

**Found by** the test pass on upgrades.

**How it showed.** The servers of a cluster of format 33 moved. `add-server` wrote the old addresses into `cluster.toml`, and no command reached the cluster.

**Cause.** The file's addresses were kept only while the members were the same. A finalized cluster did the same before `set-addresses`.

**Fix.** At format 33 the file's addresses always stay, since such a cluster changes none. Later, one also stays if its server answers there and not at the agreed address. A command says when it replaces one.

**Cost.** A stale copy of the directory can wait a few seconds, once, for a dead address.

**Tests.** The cases `upgrade-2`.
