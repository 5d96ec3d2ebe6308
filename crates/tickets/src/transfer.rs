//! Passing a ticket on to somebody else. `books::transfers` says how every race of that ends.

use seamline_core::Units;

use crate::books::hints::tell_gates;
use crate::books::write::{Writer, stamp};
use crate::code::check_signer;
use crate::dates::date_of_row;
use crate::open::{Whose, valid_places};
use crate::till::{check_customer, check_line_unused};
use crate::{Customer, Error, Line, Name, OpenOrder, Order, Purchase, Receipt, Till};

/// Whoever lists one sale's endings settles its transfers, and bounds that work. See `books::crossings`.
pub(crate) const TRANSFERS_MAX: usize = 500;

/// Which tickets go to whom.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Transfer {
    /// Their line. By default, the only valid line that admits and has [`Self::places`].
    pub line: Option<Name>,
    /// Only these places, such as one ticket of four.
    pub places: Option<Vec<u64>>,
    /// The new holder.
    pub to: Customer,
    /// The new line's id, to which the till adds a stamp. With one, a retry transfers nothing more.
    pub new_line: Option<Name>,
}

impl Till {
    /// Voids some tickets' codes, and moves their places to a new line, whose codes are for the new holder. Their units are
    /// never on sale, and nothing is paid. It needs no network. Whoever has come in on an old code has come in on the new one.
    pub async fn transfer(&self, order: &OpenOrder, transfer: &Transfer) -> Result<Receipt, Error> {
        self.transfer_with(order, transfer, |_, _| Ok(())).await
    }

    /// Like [`Self::transfer`], with the app's own edits in the transfer's group.
    pub async fn transfer_with(
        &self,
        order: &OpenOrder,
        transfer: &Transfer,
        also: impl FnOnce(&mut seamline_device::Transaction<'_>, &Receipt) -> Result<(), seamline_device::Error>,
    ) -> Result<Receipt, Error> {
        check_customer(&transfer.to)?;
        // It must not void a code that it cannot replace. The transaction reports any other fault.
        if let Ok(order) = self.device.peek(|view| order.read_to_change(view, Whose::Lines))
            && let Ok((line, places)) = transfer.chosen(&order)
            && let Err(error @ Error::MayNotSell(..)) =
                check_signer(&self.device, &order.sale, &order.gate, &[line.part(&places)])
        {
            return Err(error);
        }
        let entries_seen = order.entries_seen().await;
        let erased_ms = self.datelines.date_of(&self.device, order.sale()).await?;
        let author = self.device.identity();
        let commit = self.amend(|transaction| {
            let date_ms =
                date_of_row(transaction, order.sale(), &order.entries(transaction)?)?.max(erased_ms);
            let order = order.read_to_change(transaction, Whose::Lines)?;
            check_line_unused(&order, transfer.new_line.as_ref())?;
            if order.transfers.len() >= TRANSFERS_MAX {
                return Err(Error::TooManyTransfers);
            }
            let (line, places) = transfer.chosen(&order)?;
            let [line_stamp, stamp] = [(); 2].map(|()| stamp(author.device, transaction));
            let id = transfer.new_line.as_ref().map(|id| id.stamped(&line_stamp)).unwrap_or(line_stamp);
            let mut books = Writer { transaction, author, sale: &order.sale, gate: &order.gate };
            let receipt = books.transfer(
                &order,
                (line, line.heir(id, &places)),
                (&transfer.to, date_ms),
                (&stamp, &entries_seen),
            )?;
            books.check_refundable(&order.lines, &receipt)?;
            tell_gates(&self.device, transaction, &order.sale, &order.gate_lists());
            also(transaction, &receipt)?;
            Ok::<_, Error>(receipt)
        });
        Ok(commit.await?.value)
    }
}

impl Transfer {
    fn chosen<'a>(&self, order: &'a Order) -> Result<(&'a Line<Purchase>, Units), Error> {
        let mut lines = valid_places(order, self.line.as_slice(), self.places.as_deref())?;
        if self.places.is_none() {
            lines.retain(|(line, _)| line.detail.admits);
        }
        match lines.pop() {
            Some(_) if !lines.is_empty() => Err(Error::TicketsOfSeveralLines),
            Some((line, places)) if line.detail.admits => Ok((line, places)),
            _ => Err(Error::NotATicket),
        }
    }
}
