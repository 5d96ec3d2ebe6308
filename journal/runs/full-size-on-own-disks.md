# Full size, on own disks

**The questions.** One machine of 32 cores carries 3,000 devices, six servers and a rush of 15,000 requests a second, and is then full. So only more machines can answer these:

1. With syncs of 10 ms on all 18,000 devices, where is the tail of tap to gate now, and what does a rush of 50,000 requests a second do to it? This needs `season.toml`'s fleet, but none of its history.
2. Do the times hold when the servers have the season's 200 GB, and what do 30 servers on real disks write for a sale?
