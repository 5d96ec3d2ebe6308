//! The simulator, as a test.

use seamline_sim::run;

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..10 {
        assert_eq!(run(seed), run(seed));
        assert_ne!(run(seed).trace_hash, run(seed + 1).trace_hash);
    }
}
