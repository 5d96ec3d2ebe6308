//! The keys and rows of the ticketing books, which any device may have written, and the catalog's CSV.

use seamline_catalog::{Catalog, Options};
use seamline_core::codec::encode;
use seamline_core::{Bytes, Dot, Op, Row, Units, WriterId};
use seamline_device::Entry;
use seamline_tickets::{
    Account, Admission, Customer, GateList, Money, News, Order, Parts, Purchase, SaleName, Sample, Taken,
    Ticket,
};

use super::Target;
use crate::cluster::{after_visit, home};
use crate::input::{join, pairs, tagged};

pub const TICKETS: Target = Target { name: "tickets", seeds, run };

const CATALOG: u8 = 0;
const ROWS: u8 = 1;

fn seeds() -> Vec<Vec<u8>> {
    let (item, seats, units) = (String::from("hall"), vec![String::from("A1")], Units::from(0..1));
    let purchase = Purchase {
        price: Money(500),
        spends: after_visit().2.sold,
        replaces: None,
        admits: true,
        days: Vec::new(),
        unlimited: None,
        discount: Money(0),
        tax_rate: None,
        share: Default::default(),
    };
    let order = (vec![encode(&purchase)], Customer::from([("name".into(), "Ada".into())]), None::<GateList>);
    let taken = Taken { scope: home(), item: item.clone(), units, seats: seats.clone() };
    let payment = (
        Money(500),
        "till",
        0_u64,
        ("Ada", "cash"),
        vec![("1", Money(-1), Units::from(1..2))],
        vec![("line", Money(500))],
    );
    let rows = [
        ("order/day/stall/id~aaaaaa0bbbbbb/", encode(&order)),
        ("order/day/stall/id~aaaaaa0bbbbbb/add/line", encode(&(Units::from(1..2), &purchase))),
        ("order/day/stall/id~aaaaaa0bbbbbb/end/line/stamp", Vec::new()),
        ("order/day/stall/id~aaaaaa0bbbbbb/note/first", encode("a note")),
        ("order/day/stall/other~aaaaaa1bbbbbb/pending", vec![0; 4]),
        ("stock/day/stall/id~aaaaaa0bbbbbb/", encode(&vec![taken])),
        ("ledger/day/stall/id~aaaaaa0bbbbbb/", encode(&payment)),
        ("ledger/day/stall/id~aaaaaa0bbbbbb/pay/stamp", encode(&payment)),
        (
            "gate/day/site/day/stall/id~aaaaaa0bbbbbb/",
            encode(&vec![Admission { item, count: 1, seats, admits: true }]),
        ),
        ("gate/day/site/day/stall/id~aaaaaa0bbbbbb/scan/first", vec![0; 4]),
    ];
    let rows = rows.map(|(key, value)| join([key.into(), value]));
    let catalog = tagged(CATALOG, "scope,item,stock,seats\ntour,pass,100,\nsite,\"hall\",,A1 A2|B1\n");
    rows.iter().chain([&join(rows.clone())]).map(|rows| tagged(ROWS, rows)).chain([catalog]).collect()
}

fn run(input: &[u8]) {
    match input {
        [CATALOG, file @ ..] => drop(Catalog::read(file, &Options::default())),
        [ROWS, rows @ ..] => read_books(&Vec::from_iter(pairs(rows).filter_map(entry))),
        _ => {}
    }
}

fn entry((key, value): (Vec<u8>, Vec<u8>)) -> Option<Entry> {
    let (mut row, dot) = (Row::default(), Dot { writer: WriterId::of_seam(home()), sequence: 1 });
    row.merge(dot, &Op::Write { replaces: Vec::new(), value: Bytes::from(value) });
    Some(Entry { scope: home(), key: String::from_utf8(key).ok()?, row })
}

fn read_books(entries: &[Entry]) {
    for entry in entries {
        News::of(entry);
        entry.key.parse::<SaleName>().ok();
    }
    for order in Order::read_all(entries).flatten() {
        let _ = (order.charges(), order.worth());
        for line in order.valid_lines() {
            let _ = (
                line.detail.item(),
                line.detail.units(),
                line.detail.seats(),
                line.part(&line.valid_places()).detail.cost(),
            );
        }
    }
    Ticket::read_all(entries).flatten().for_each(|ticket| _ = (ticket.valid(), ticket.inside()));
    Account::read_all(entries)
        .flat_map(|(_, account)| account)
        .for_each(|account| _ = (account.balance(), account.overpaid()));
    Parts::read_all(&Sample::day(home(), "day".parse().expect("it is a name")), entries);
}
