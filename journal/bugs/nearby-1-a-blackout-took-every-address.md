# nearby-1: a blackout took every device's addresses

The audit's scenario `dark`, with `--seed 3 --seconds 40`, cut the power of all eleven handhelds 20 s after they had first met. There was no uplink and no multicast. They never found each other again, and 367 verdicts were wrong.

A mesh's file was synced only every 30 s, since neighbours can say again whatever a power cut takes. That is not so of the addresses by which they find each other.
Now the file is also synced whenever a run has more neighbours than it has had before. The simulator missed this because it syncs every file before its faults begin.
