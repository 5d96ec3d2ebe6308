//! How the store is doing, for operators.

use seamline_core::Scope;
use serde::{Deserialize, Serialize};

/// One scope on one server.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ScopeStatus {
    /// The scope.
    pub scope: Scope,
    /// Whether the server answers for it.
    pub hosted: bool,
    /// How much of its live data is here, before compression.
    pub bytes: u64,
    /// While it is being copied, also to replace rows that were outvoted, how much there is in all.
    pub copying_bytes: Option<u64>,
    /// The size of its old rows, while those are set aside until a copy can replace them.
    pub set_aside_bytes: Option<u64>,
}
