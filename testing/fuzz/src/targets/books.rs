//! A seam's own rows, forged, under a leader that is asked for all that it can decide.
//!
//! The `state` target forges the same rows, but spends most of its time starting a server.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use seamline_core::codec::{decode, encode};
use seamline_core::protocol::{Read, RequestId};
use seamline_core::rights::{
    Claim, ClaimId, Demand, NOTICE_PREFIX, RETURN_PREFIX, Return, Right, Slice, StockChange, StockRequest,
    Supply, TopUp, Want,
};
use seamline_core::{HolderId, LifeId, Moment, Row, Scope, WriterId};
use seamline_escrow::{Book, Claimant, Draft, MemoryCut, Rows};
use seamline_server::{Finding, Inquiry};

use super::Target;
use crate::cluster::{after_visit, home, identity, root};
use crate::input::{decode_all, split};

pub const BOOKS: Target = Target { name: "books", seeds, run };

type Scopes = BTreeMap<Scope, BTreeMap<String, Row>>;

/// The system rows after a visit, and after one more round of business that leaves loans open and returns waiting.
static SOUND: LazyLock<Scopes> = LazyLock::new(|| {
    let mut cluster = after_visit().0;
    let mut read = |scope| {
        let read = Read { scope, keys: Vec::new(), prefixes: vec!["$".into()], after: None };
        let Ok(Finding::Page(page)) = cluster.servers[0].inquire(&Inquiry::Read(read), cluster.now) else {
            panic!("a lone server hosts every scope");
        };
        (scope, page.rows.iter().map(|keyed| (**keyed).clone()).collect())
    };
    let mut scopes = Scopes::from([read(root()), read(home())]);
    do_business(&mut scopes, false, 100);
    let rights: Vec<_> = scopes[&home()].values().filter_map(Right::from_row).collect();
    let writer = WriterId([1; 10]);
    for (right, left) in rights {
        let edit = Return::new(right.grant, left.lowest(1), false).edit();
        let row = scopes.entry(edit.scope).or_default().entry(edit.key).or_default();
        row.merge(seamline_core::Dot { writer, sequence: 1 }, &edit.op);
    }
    scopes
});

fn do_business(scopes: &mut Scopes, is_forced: bool, sequence: u64) {
    for scope in [root(), home()] {
        let writer = if is_forced { WriterId::of_forced_seam(scope, 1) } else { WriterId::of_seam(scope) };
        let mut book = Book::new(scope, sequence).kept_by(writer);
        let cut = MemoryCut { scopes, scope, root_and_sites: &[root(), home()], may_be_forged: true };
        let mut draft = book.draft(&cut);
        for (key, _) in [RETURN_PREFIX, NOTICE_PREFIX].into_iter().flat_map(|prefix| cut.scan(prefix)) {
            draft.take_returns(&key);
        }
        ask(&mut draft, scope, sequence);
        let Some(group) = draft.finish() else { continue };
        for edit in group.edits {
            scopes.entry(edit.scope).or_default().entry(edit.key).or_default().merge(group.dot, &edit.op);
        }
    }
}

fn ask(draft: &mut Draft<'_>, scope: Scope, sequence: u64) {
    let device = identity().device;
    let claimant = Claimant { device, holder: HolderId::of_life(device, LifeId(1)), home: home() };
    let slice = Slice::name(root(), "pass");
    let wants = [
        ("pass", Want::Count(2)),
        (&slice, Want::Count(1)),
        ("hall", Want::Together(2)),
        ("hall", Want::Seats(vec!["A3".into()])),
        ("pass", Want::Count(900)),
    ];
    for ((item, want), id) in wants.into_iter().zip(sequence * 8..) {
        draft.claim(claimant, &Claim::new(ClaimId(id), scope, item, want));
    }
    for (item, id) in ["pass", &slice].into_iter().zip(sequence * 8 + 6..) {
        let demand = Demand { units_per_hour: 9, want: 9 };
        let top_up = TopUp { id: ClaimId(id), scope, item: item.into(), demand, stock: 0 };
        draft.top_up(Moment::default(), claimant, &top_up).ok();
    }
    draft.share(Moment::default());
    let changes = [StockChange::Withdraw(Want::Count(1)), StockChange::Add(Supply::Count(1))];
    let changes = changes.map(|change| ("pass".to_owned(), change)).into();
    let request = StockRequest { id: RequestId(sequence), scope, changes, dry_run: false, key: None };
    draft.gather_for(device, &request);
    draft.change_stock(device, &request).ok();
}

/// A part is a row's number and a new value for it; or a scope, a key and a whole row.
fn seeds() -> Vec<Vec<u8>> {
    let rows = || SOUND.iter().flat_map(|(scope, rows)| rows.iter().map(move |(key, row)| (scope, key, row)));
    let values = rows()
        .zip(0..)
        .filter_map(|((.., row), index): (_, u8)| Some([&[index], &row.value()?[..]].concat()));
    values.chain(rows().map(|row| encode(&row))).collect()
}

fn run(input: &[u8]) {
    let mut forged = SOUND.clone();
    for part in split(input).filter(|part| decode::<(Scope, String, Row)>(part).is_err()) {
        let [index, value @ ..] = part else { continue };
        let row = forged.values_mut().flat_map(BTreeMap::values_mut).nth(usize::from(*index));
        row.into_iter()
            .flat_map(|row| row.versions.first_mut())
            .for_each(|it| it.value = value.to_vec().into());
    }
    for (scope, key, row) in decode_all(input) {
        forged.entry(scope).or_default().insert(key, row);
    }
    for is_forced in [false, true] {
        let mut scopes = forged.clone();
        (101..=102).for_each(|sequence| do_business(&mut scopes, is_forced, sequence));
    }
}
