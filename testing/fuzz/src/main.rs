//! Fuzzes the target that `SEAMLINE_FUZZ_TARGET` names, after writing its seeds into `corpus/`.
//!
//! The targets share one binary because they share nearly all their code. They use only public APIs.

#![no_main]

mod cluster;
mod handheld;
mod input;
mod memory;
mod targets;

use std::alloc::System;
use std::sync::LazyLock;
use std::{env, fs};

use cap::Cap;

use crate::targets::{TARGETS, Target};

/// libFuzzer's `-malloc_limit_mb` sees nothing without a sanitizer, so the allocator keeps the limit instead.
#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, HEAP_BYTES);
/// The limit is linear in the input: an empty list takes one byte on the wire and 24 in memory, in a vector that doubles.
const HEAP_BYTES: usize = 128 << 20;
const HEAP_BYTES_PER_INPUT_BYTE: usize = 64;

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("SEAMLINE_FUZZ_TARGET").expect("scripts/fuzz sets SEAMLINE_FUZZ_TARGET");
    TARGETS.iter().find(|target| target.name == name).expect("there is a target of that name")
});

fn write_seeds() {
    let directory = format!("corpus/{}", TARGET.name);
    fs::create_dir_all(&directory).expect("the corpus is writable");
    for (index, seed) in (TARGET.seeds)().iter().enumerate() {
        fs::write(format!("{directory}/seed-{index}"), seed).expect("the corpus is writable");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    ALLOCATOR.set_limit(HEAP_BYTES + HEAP_BYTES_PER_INPUT_BYTE * input.len()).expect("no input leaves much behind");
    (TARGET.run)(input)
});
