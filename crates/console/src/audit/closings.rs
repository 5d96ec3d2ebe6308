//! A loan that is closed has no units left unspent.
//!
//! A seam sees no sales. It takes a holder's word that it has nothing left of a grant, counts all that is still out as
//! sold, and tells customers `sold_out`. No server can refuse a false word, since a salvaged till's may be false too.
//!
//! That word comes in the group of the right's last use. So the loan is read first, and the right then from a server
//! that has caught up with the loan's.

use std::sync::Arc;

use seamline_core::protocol::KeyedRow;
use seamline_core::rights::{Grant, Loan, Right};
use seamline_core::{Scope, Units};

use super::stock::values;
use super::{Auditor, Sources};
use crate::Error;
use crate::lines::lock;

impl Auditor<'_> {
    /// Checks some of a home's rights.
    pub(super) async fn check_closings(&self, home: Scope, rows: &[KeyedRow]) -> Result<(), Error> {
        let used = rows.iter().map(Arc::as_ref).filter(|(_, row)| row.usage.is_some());
        let partly_used =
            used.filter_map(|(_, row)| Right::from_row(row)).filter(|(_, left)| !left.is_empty());
        // A restore closes every loan itself.
        let grants =
            partly_used.map(|(right, _)| right.grant).filter(|it| !self.is_from_before_a_restore(it));
        let sources = Sources::any(self.console);
        let suspects = self.closed(&sources, grants.collect()).await?;
        if suspects.is_empty() {
            return Ok(());
        }
        let sources = sources.in_step(home).await?;
        let closed = self.closed(&sources, suspects.into_iter().map(|(grant, _)| grant).collect()).await?;
        let sources = sources.in_step(home).await?;
        let places = closed.iter().map(|(grant, _)| (home, grant.right_key())).collect();
        let rights = self.read_rows_from(&sources, places).await?;
        for (grant, sold) in closed {
            if let Some((right, left)) = rights.get(&(home, grant.right_key())).and_then(Right::from_row)
                && !(&left & &sold).is_empty()
                && self.can_read(&sources, [grant.lender])
            {
                lock(self.found).unspent.entry(right.device).or_default().add(&grant, &(&left & &sold));
            }
        }
        Ok(())
    }

    /// Those of these grants whose loans are closed, with the units that count as sold.
    async fn closed(&self, sources: &Sources<'_>, grants: Vec<Grant>) -> Result<Vec<(Grant, Units)>, Error> {
        let place = |grant: &Grant| (grant.lender, Loan::closed_key(grant));
        let rows = self.read_rows_from(sources, grants.iter().map(place).collect()).await?;
        let loan = |grant| values::<Loan>(rows.get(&place(grant))).find(|loan| loan.grant == *grant);
        Ok(grants.iter().filter_map(loan).map(|loan| (loan.grant, loan.out)).collect())
    }
}
