# Full size at 0.5.0, before the work on its limits

**The question.** Release 0.5.0 has never run at size. Does `season.toml` still come to rest and pass its check? With half as many machines again for the devices, so that the run measures the store, which leg misses each limit? And where do the 13 s after a server's death go? One machine of 32 cores carries a sixth of the fleet, and its scaled copy of that death shows only 2 to 3 s. The cluster is the smallest that gives the devices that room: 54 machines of 8 cores, and one of 8 for each of the 30 servers.
