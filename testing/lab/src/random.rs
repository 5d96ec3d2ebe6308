//! The random streams of a run, which all follow from its workload's seed.

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// What a random stream is for. Each purpose has its own, so that one more draw in one shifts no other.
#[derive(Debug, Clone, Copy)]
pub(crate) enum Stream {
    Fleet,
    Catalog,
    Assortment,
    FlashSites,
    Schedule,
    Choices,
    Preload,
    Backlog,
    Targets,
    FaultSchedule,
    PastTrade,
    Payments,
}

/// The generator for one purpose and one thing that it serves, such as a device.
pub(crate) fn seeded(seed: u64, stream: Stream, index: usize) -> ChaCha8Rng {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream((stream as u64) << 32 | index as u64);
    random
}
