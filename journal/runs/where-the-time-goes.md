# Where the time goes at full size

**The question.** With 18,000 devices, 30 servers and 200 GB, how far is each leg of a sale from its floor, what are the machines doing meanwhile, and why are the last sites last? One machine of 32 cores carries a sixth of that fleet, and no earlier run at this size kept the servers' own clocks. The first run is before the work on the till, the rush and the region. The second is after it, on the same shape of cluster.
