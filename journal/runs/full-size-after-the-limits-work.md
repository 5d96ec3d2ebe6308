# Full size, after the work on its limits

Both runs are of one build, and follow [that of 0.5.0 before this work](full-size-at-0.5.0.md). One machine of 32 cores carries a sixth of the fleet, and each cost below grows with a server's load. The cluster is again the smallest that gives the devices room: 54 machines of 8 cores, and 30 more for the servers. Two machines that lost two thirds of their time set that run's p99. So this time twelve more are started, all bear a load for 20 s, and the twelve that lose most are given back before anything runs.

## Through gateways, with a region down

**The question.** The one run of `season-web.toml` failed its check, and its region needed 80 s to catch up. Merging now uses several threads, and couriers stand by. Does the run come to rest and pass? Is the region's last sale at the gates within 15 s of its return, and if not, what does it wait for?

## With a server's death

**The question.** Does `season.toml` pass its check, now that the lab reads items that moved a third time? Do spare connections bring a server's death under 1 s? With no machine that loses most of its time, which limits does the store itself still miss?
