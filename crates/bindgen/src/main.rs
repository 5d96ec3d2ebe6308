//! Writes Kotlin, Swift or Python from the interface that is compiled into `seamline-ffi`.
//! `scripts/bindings` runs it. It is a crate of its own so that no app links the generator.

fn main() {
    uniffi::uniffi_bindgen_main();
}
