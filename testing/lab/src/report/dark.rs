//! Whom the gates let in while their site had no uplink.
//!
//! An entry is one person's: a scan of a code, or one place of a sale that staff look up by name. It is judged by what
//! devices had told the lab, and only where that leaves no doubt. A request with no answer may have done anything.

use std::collections::HashMap;
use std::ops::Range;

use super::figures::Figure;
use super::{Report, Run, share_of};
use crate::timings::{Action, TicketUse};
use crate::workload::Harm;
use crate::world::{ActionId, DeviceIndex, Kind};

/// Two devices must have been up and in reach for this long before one is expected to know what the other did.
const NEWS_S: f64 = 1.0;
/// With fewer entries that should be refused, a share of 0.1% cannot be told from none.
const ENTRIES_MIN: usize = 1000;

/// A scan, a refund or an upgrade of one sale.
struct Deed<'a> {
    device: DeviceIndex,
    action: &'a Action,
    ticket: &'a TicketUse,
}

/// One person at a gate.
struct Entry<'a> {
    run: &'a Run,
    scan: &'a Deed<'a>,
    place: u64,
    /// All that was done to the sale, this scan included.
    deeds: &'a [Deed<'a>],
}

/// What a gate should have known of someone.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Void,
    Inside,
    Welcome,
}

/// Which entries a figure is over.
type Choice = fn(Standing, &Entry) -> bool;

pub(super) fn add_figures(run: &Run, report: &mut Report) {
    let mut by_sale = HashMap::<ActionId, Vec<Deed>>::new();
    for timings in &run.devices {
        for (&number, ticket) in &timings.ticket_uses {
            let deed = Deed { device: timings.device, action: &timings.actions[number as usize], ticket };
            by_sale.entry(ticket.sale).or_default().push(deed);
        }
    }
    let entries = by_sale.iter().flat_map(|(&sale, deeds)| dark_entries(run, sale, deeds));
    let judged: Vec<_> = entries.filter_map(|entry| Some((entry.standing()?, entry))).collect();
    let admissions = |test: Choice| -> Vec<bool> {
        let chosen = judged.iter().filter(|(standing, entry)| test(*standing, entry));
        chosen.map(|(_, entry)| entry.scan.took(entry.place)).collect()
    };

    let barred = admissions(|standing, _| standing != Standing::Welcome);
    report.note("dark_entries_barred", barred.len());
    let is_measured = barred.len() >= ENTRIES_MIN;
    report.dark_entries_wrongly_admitted = Figure(share_of(barred).filter(|_| is_measured));
    let welcome = admissions(|standing, _| standing == Standing::Welcome);
    report.note("dark_entries_welcome", welcome.len());
    report.dark_entries_wrongly_refused =
        (!welcome.is_empty()).then(|| welcome.iter().filter(|&&is_admitted| !is_admitted).count());

    let kinds: [(_, Choice); 4] = [
        ("inside, by code", |standing, entry| standing == Standing::Inside && entry.is_by_code()),
        ("inside, by name", |standing, entry| standing == Standing::Inside && !entry.is_by_code()),
        ("void, by code", |standing, entry| standing == Standing::Void && entry.is_by_code()),
        ("void, by name", |standing, entry| standing == Standing::Void && !entry.is_by_code()),
    ];
    let kinds = kinds.map(|(kind, test)| (kind, admissions(test)));
    let lines = kinds.iter().filter(|(_, all)| !all.is_empty()).map(|(kind, all)| {
        format!(
            "{kind}: {} of {} admitted",
            all.iter().filter(|&&is_admitted| is_admitted).count(),
            all.len()
        )
    });
    report.note("dark_entries_by_kind", lines.collect::<Vec<_>>());
}

/// One sale's entries at gates that were under `uplink`, and that no fault kept from answering.
fn dark_entries<'a>(run: &'a Run, sale: ActionId, deeds: &'a [Deed]) -> impl Iterator<Item = Entry<'a>> {
    // Each line of the lab's sales is for one person.
    let party = run.device(sale.device).actions.get(sale.number as usize).map_or(0, |it| it.wanted.len());
    let scans = deeds.iter().filter(|&scan| {
        let moment = || scan.action.issued_s..scan.action.issued_s;
        scan.is_entry()
            && run.was_under(scan.device, moment(), |harm| harm == Harm::Uplink)
            && !run.was_under(scan.device, moment(), |harm| harm == Harm::DiskFull)
            && run.could_answer(scan.device, scan.action)
    });
    scans.flat_map(move |scan| {
        let places = scan.ticket.code_place.map_or(1..=party as u64, |place| place..=place);
        places.map(move |place| Entry { run, scan, place, deeds })
    })
}

impl<'a> Entry<'a> {
    /// None if the gate could not be expected to know, or the lab does not.
    fn standing(&self) -> Option<Standing> {
        let endings = || self.possible(|deed| self.is_voided_by(deed));
        let (admissions, exits) = (|| self.possible(Deed::is_entry), || self.possible(Deed::is_exit));
        // A place that is upgraded has a new ticket, which a refund that had not seen the upgrade may leave valid.
        let may_be_replaced =
            !self.is_by_code() && self.possible(|deed| deed.action.kind == Kind::Upgrade).next().is_some();
        let is_still_inside = |admission: &Deed| {
            admission.device != self.scan.device
                && self.is_known(admission)
                && exits().all(|exit| exit.precedes(admission))
        };
        let has_left = |admission| exits().any(|exit| Deed::precedes(admission, exit) && self.is_known(exit));

        if !may_be_replaced && endings().any(|ending| self.is_known(ending)) {
            Some(Standing::Void)
        } else if admissions().any(is_still_inside) {
            Some(Standing::Inside)
        } else {
            (endings().next().is_none() && admissions().all(has_left)).then_some(Standing::Welcome)
        }
    }

    fn is_by_code(&self) -> bool {
        self.scan.ticket.code_place.is_some()
    }

    /// An upgrade voids a code, but its holder can still be looked up.
    fn is_voided_by(&self, deed: &Deed) -> bool {
        deed.action.kind == Kind::Refund || (deed.action.kind == Kind::Upgrade && self.is_by_code())
    }

    /// The other deeds of some kind that may have affected this person before the gate answered.
    fn possible(&self, is_of_kind: impl Fn(&Deed<'a>) -> bool) -> impl Iterator<Item = &'a Deed<'a>> {
        self.deeds.iter().filter(move |&deed| {
            let is_about_person = match deed.ticket.places {
                Some(_) => deed.took(self.place),
                None => deed.ticket.code_place.is_none_or(|place| place == self.place),
            };
            is_of_kind(deed) && is_about_person && !std::ptr::eq(deed, self.scan) && !self.scan.precedes(deed)
        })
    }

    /// Whether a deed did affect this person, at this site, in time for the gate to have heard.
    fn is_known(&self, deed: &Deed) -> bool {
        let (fleet, gate) = (&self.run.world.fleet, self.scan.device);
        let since = deed.action.answered_s..self.scan.action.issued_s;
        deed.took(self.place)
            && deed.precedes(self.scan)
            && fleet[deed.device].site == fleet[gate].site
            && (deed.device == gate || were_in_reach(self.run, [deed.device, gate], since))
    }
}

impl Deed<'_> {
    fn is_entry(&self) -> bool {
        self.action.kind == Kind::Scan && !self.ticket.is_exit
    }

    fn is_exit(&self) -> bool {
        self.ticket.is_exit
    }

    /// Whether its device said that it had let the person in, let them out, or ended their ticket.
    fn took(&self, place: u64) -> bool {
        self.ticket.places.iter().flatten().any(|places| places.contains(&place))
    }

    fn precedes(&self, other: &Deed) -> bool {
        self.action.answered_s <= other.action.issued_s
    }
}

/// Whether two devices of a site were both up and in reach for [`NEWS_S`] on end, at some point in a span.
fn were_in_reach(run: &Run, devices: [DeviceIndex; 2], span: Range<f64>) -> bool {
    let is_absence = |harm: Harm| harm.cuts_off() && !matches!(harm, Harm::Uplink | Harm::DiskFull);
    let spells = devices.iter().flat_map(|&device| &run.device(device).spells);
    let absences = spells.filter(|spell| is_absence(run.harm(spell.cause)));
    let mut starts_s = absences.clone().map(|spell| spell.until_s.max(span.start)).chain([span.start]);
    starts_s.any(|from_s| {
        from_s + NEWS_S <= span.end
            && absences.clone().all(|spell| spell.until_s <= from_s || from_s + NEWS_S <= spell.from_s)
    })
}
