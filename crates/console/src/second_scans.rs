//! Tickets that were shown at the gates while their holders were inside: which, where and when.

use std::collections::BTreeSet;

use seamline_core::protocol::Read;
use seamline_core::{Shape, Units};
use seamline_stock_report::RowSource;
use seamline_tickets::{SaleName, Scan, Ticket, Verdict};

use crate::alarms::counted;
use crate::devices::Fleet;
use crate::survey::Examples;
use crate::{Alarm, AlarmKind, Console, Error};

/// How many gates, tickets or scans one alarm names.
const NAMED_MAX: usize = 8;

pub(crate) struct SecondScan {
    sale: SaleName,
    /// The sale's rows in one gate list.
    rows: Shape,
    scans: Vec<Scan>,
    /// The item and seat of each ticket that was repeated.
    tickets: BTreeSet<String>,
}

impl Examples<SecondScan> {
    /// Those that got in twice come first, and are never crowded out by those that a gate stopped.
    pub fn add_if_repeated(&mut self, sale: SaleName, rows: Shape, scans: Vec<Scan>) {
        if scans.iter().any(|scan| scan.repeats) {
            let found = SecondScan { sale, rows, scans, tickets: BTreeSet::new() };
            self.first.insert(if found.has_got_in() { 0 } else { self.first.len() }, found);
            self.first.truncate(self.room);
            self.count += 1;
        }
    }

    /// Reads what their tickets are for.
    pub async fn with_tickets(mut self, console: &Console) -> Result<Self, Error> {
        for found in &mut self.first {
            let Shape { scope, prefix } = found.rows.clone();
            let (prefixes, keys) = (vec![format!("{prefix}add/")], vec![prefix]);
            let rows = console.read_all(Read { scope, keys, prefixes, after: None }).await?;
            found.name_tickets(Ticket::read_all(&rows).flatten().next());
        }
        Ok(self)
    }
}

impl SecondScan {
    pub fn has_got_in(&self) -> bool {
        self.scans.iter().any(|scan| scan.repeats && admits(scan))
    }

    /// Until the sale arrives, only the scans say what was shown.
    fn name_tickets(&mut self, ticket: Option<Ticket>) {
        let name =
            |item: &String, seat: Option<&String>| seat.map_or(item.clone(), |it| format!("{item} {it}"));
        let repeats = || self.scans.iter().filter(|scan| scan.repeats);
        let repeated: Units = repeats().flat_map(|scan| scan.places.ranges()).collect();
        let signed = repeats().filter_map(|scan| scan.trust.as_ref());
        self.tickets.extend(signed.take(NAMED_MAX).map(|trust| name(&trust.item, trust.seat.as_ref())));
        for line in ticket.iter().flat_map(|ticket| &ticket.lines) {
            let (item, seats) = (&line.detail.item, &line.detail.seats);
            let seats_repeated = line.places.iter().zip(seats).filter(|(place, _)| repeated.contains(*place));
            self.tickets.extend(seats_repeated.take(NAMED_MAX).map(|(_, seat)| name(item, Some(seat))));
            if seats.is_empty() && !(&line.places & &repeated).is_empty() {
                self.tickets.insert(name(item, None));
            }
        }
    }

    pub fn alarm(&self, fleet: &Fleet) -> Alarm {
        let gates = |is_wanted: fn(&Scan) -> bool| {
            let scans = self.scans.iter().filter(|scan| is_wanted(scan));
            first_few(BTreeSet::from_iter(scans.map(|scan| gate_of(scan, fleet))), " and ")
        };
        let advice = if self.has_got_in() {
            format!(
                "One ticket got in more than once, by way of {}. Have a steward check it: its order has the buyer.",
                gates(admits)
            )
        } else {
            format!(
                "A gate refused each repeat, so nobody got in twice. If a guest complains, ask at {}.",
                gates(|scan| scan.repeats)
            )
        };
        let told = |scan: &Scan| {
            let verdict = if admits(scan) { "admitted" } else { "refused" };
            format!("{verdict} by {} at {}", gate_of(scan, fleet), time_of_day(scan.clock_ms))
        };
        let story = first_few(self.scans.iter().filter(|scan| scan.repeats || admits(scan)).map(told), ", ");
        let tickets =
            if self.tickets.is_empty() { "The ticket".into() } else { first_few(self.tickets.clone(), ", ") };
        let scans = counted(self.scans.len() as u64, "scan");
        let admissions = counted(self.scans.iter().filter(|scan| admits(scan)).count() as u64, "admission");
        Alarm {
            kind: AlarmKind::SecondScan,
            subject: self.sale.to_string(),
            device: None,
            detail: format!("{scans}, {admissions}. {tickets}: {story}. {advice}"),
        }
    }
}

fn admits(scan: &Scan) -> bool {
    scan.verdict == Verdict::Admitted
}

fn gate_of(scan: &Scan, fleet: &Fleet) -> String {
    let devices = fleet.with_tag(scan.stamped_id.device_tag()).iter().filter_map(|&device| fleet.get(device));
    let names = first_few(devices.map(|device| device.name.clone()), " or ");
    if names.is_empty() { "an unknown gate".to_owned() } else { names }
}

fn first_few(names: impl IntoIterator<Item = String>, separator: &str) -> String {
    Vec::from_iter(names.into_iter().take(NAMED_MAX)).join(separator)
}

/// In UTC, since every console must give an alarm the same words.
fn time_of_day(unix_ms: u64) -> String {
    let seconds = unix_ms / 1000;
    format!("{:02}:{:02}:{:02} UTC", seconds / 3600 % 24, seconds / 60 % 60, seconds % 60)
}
