# cuts-5: small batches capped a lane, and seams waited behind its backlog

**How it showed.** Under load, with `batch_bytes = 1` and `seal_interval_ms = 250`, no seam had a leader for a minute and a half after some restarts, and revocations took minutes.

**Cause.** A lane sealed one batch in each interval, even when that batch was full and more waited. With that tuning it carried four parcels a second, and devices sent far more. Decisions and operators' notes
wait in the same queue, and a new leader waits for its predecessor's last decision. Any tuning had such a cap. At the defaults it was 25 MiB a second.

**Fix.** A full batch that leaves parcels waiting is followed at once. The bounds on unacknowledged batches still hold the lane back, so it goes as fast as disks and neighbours let it.

Some scenes had used that tuning to make a lane slow. They now set `has_slow_lane` too, which no configuration file can, and run as they did.

**Cost.** With a tiny `batch_bytes`, a backlog makes many small batches.

**Test.** `the_smallest_and_rarest_batches_still_carry_what_devices_write` in `testing/sim/src/scenes/standstills.rs`, with the fail point `backlog-waits-for-the-beat`.
