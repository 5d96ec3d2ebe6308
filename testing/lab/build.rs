//! Compiles the library that the lab preloads to slow and count syncs.

use std::env;
use std::path::PathBuf;
use std::process::Command;

const SOURCE: &str = "src/machine/disk.c";

fn main() {
    println!("cargo::rerun-if-changed={SOURCE}");
    let library = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets it")).join("disk.so");
    let mut compiler = Command::new(env::var_os("CC").unwrap_or("cc".into()));
    compiler.args(["-O2", "-Wall", "-Wextra", "-shared", "-fPIC", SOURCE, "-ldl", "-o"]).arg(library);
    assert!(compiler.status().expect("a C compiler is installed").success(), "{SOURCE} does not compile");
}
