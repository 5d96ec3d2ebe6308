//! Codes under the cluster's key, by which a server knows its own word when a device brings that back.

use seamline_core::{Dot, WriterId};

use super::State;

impl State {
    /// No device can make the code of a text that no server has given it.
    pub fn code_of(&self, text: &[u8]) -> u64 {
        let writer = WriterId([0; 10]).derive("code", text);
        let code = self.fingerprint_key.fingerprint(Dot { writer, sequence: 0 }, []);
        u64::from_le_bytes(std::array::from_fn(|index| code[index]))
    }
}
