# outside-9: gates that were apart stayed deaf for as long again

**Found by** the test pass on problems that users of other products have reported.

**How it showed.** After 135 s on access points that were not joined, two gates took 120 s to meet.

**Cause.** A device announced itself once, and mDNS doubles the pause between its questions, up to an hour.

**Fix.** Each device announces itself again, after about 5 s for each device that it has heard, up to 128. Asking again would draw answers from a whole site, and doing so only while alone would leave two groups of gates apart.

**Cost.** One announcement, with its probes, about every 5 s on a network, or every 1.5 s with 450 devices. That is worked out, and not measured.

**Tests.** The case `outside-9`.
