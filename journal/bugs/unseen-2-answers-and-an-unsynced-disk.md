# unseen-2: three answers did not fit a disk that had yet to sync

**Stale reads in the SDKs.** The audit's `crowd` found SDK devices whose last `read` lacked rows that had arrived half a second before. Their reads waited for the device's own groups only. They now wait for all that has arrived, as JSON lines do, but for two seconds at most.

**Status before a crash.** `status` and `topology` showed a revocation before its sync, so a kill took it back. They must answer on a hung disk, so they do not wait: they show the last topology that was synced, and the on-site revocations that the mesh's file has. Sales and gates still go by the latest, so a full disk admits no revoked device.

**Refusals on a hung disk.** A refusal waits until what it tells of is synced, and that had no bound. Two seconds after its `wait_ms` it now fails, and says that the device cannot save. A sale that has been written still waits, since an error would hide it.

**Tests.** `testing/system/hung_disks.rs`, and `the_status_and_the_topology_show_a_revocation_only_once_a_crash_cannot_take_it_back`.
