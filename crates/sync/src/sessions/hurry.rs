//! A sale that has claimed is already late, so it waits neither for the log's beat nor for its gates' next cut.
//!
//! Such sales are a minority and make up the whole tail. To hurry all sales would gain little: a gate that syncs without
//! pause makes each cut wait for the last. The log and the cuts both bound what hurry can cost, whatever a device sends,
//! and a store that is busy hurries nothing.

use seamline_core::protocol::Upload;
use seamline_core::rights::Return;
use seamline_core::{Edit, Op, fail_point};

/// Whether an upload has a sale that uses up one of its rights, as every sale that has claimed does.
pub fn is_in_a_hurry(upload: &Upload) -> bool {
    let is_sale = |edits: &[Edit]| edits.iter().any(|edit| matches!(edit.op, Op::Spend(..)));
    let closes_a_grant = |edits: &[Edit]| edits.iter().any(|edit| Return::is_closing_key(&edit.key));
    upload.groups.iter().any(|edits| closes_a_grant(edits) && is_sale(edits))
        && !fail_point!("claimed-sale-keeps-the-beat")
}
