//! Transactions with no device behind them, for a tool that makes a cluster's history in bulk.

use seamline_core::{Dot, Edit, Salt, Topology};

use super::{Overlay, Shapes, Sight, Transaction, Unsynced, View};
use crate::MemoryStorage;

impl Transaction<'_> {
    /// The edits that a transaction makes on a device which holds no rows. They are not checked, and nothing is kept.
    #[doc(hidden)]
    pub fn edits_on_blank_device<T, E>(
        topology: &Topology,
        (dot, salt): (Dot, Salt),
        unix_ms: u64,
        run: impl FnOnce(&mut Transaction<'_>) -> Result<T, E>,
    ) -> Result<Vec<Edit>, E> {
        let storage = MemoryStorage::<()>::default();
        let (shapes, overlay, unsynced) = (Shapes::default(), Overlay::default(), Unsynced::default());
        let view = View::new(&storage, &shapes, &overlay, [&unsynced; 2], Sight::Private);
        let mut transaction = Transaction::new(view, topology, (dot, dot.salted(salt)), unix_ms);
        run(&mut transaction)?;
        Ok(transaction.into_parts().0)
    }
}
