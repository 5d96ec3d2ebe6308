# The lab's network, and many hosts

**Problem.** Workloads need distance, partitions and loss between thousands of processes, with no root, and the same on many hosts.

**Options.** Network namespaces with netem are the most faithful, but need root and a namespace for each device. Delays inside the store would
be a back door. Both were only reasoned about. We built a SOCKS5 proxy in the lab: the user name says who is calling, so it knows both ends.

**Cost.** With 3,040 devices at 3,500 actions a second, the whole lab (proxy, pipes and record) used 1.3 cores. In the seconds when it issued
50,000 flash requests, it used 1.6 to 2.0, but the tills were offline then, so those never crossed the proxy. The accuracy of its delays under load is unmeasured.

**What failed.** At first a connection was kept until both ends had closed. When the servers were starved of CPU, devices redialled, the old
connections piled up, and the lab reached its limit of 20,000 descriptors. Now either end's close ends a connection, and a run that lacked descriptors says so.

**Many hosts.** "The busiest server" must be the same on every host, and hosts that each polled `/status` would disagree on a near tie. A coordinator would
mean taking commands from the network. So each host publishes unchanging notices about itself, and the target is a pure function of them all.

**Knowing when the fleet is at rest.** Sleeping between rounds of `sync` is a guess. Instead a device tied to each server writes a marker once all tills
have drained. By causality, a server that shows every marker has everything.
