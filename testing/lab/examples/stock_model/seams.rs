//! Every scope's seam: the real decisions, under a leader that never fails or falls behind.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::mem;

use seamline_core::protocol::RequestId;
use seamline_core::rights::*;
use seamline_core::{DeviceId, Dot, Edit, Group, HolderId, LifeId, Op, Row, Scope, codec};
use seamline_escrow::{Book, Claimant, Outcome, Rows};
use seamline_lab::world::{DeviceIndex, Line, ROOT, World};

use crate::{Agenda, Event, Input};

/// From a site's decision to a till. With its claim's way there, that is what the lab measures.
const SITE_TO_TILL_MS: u64 = 30;
/// A crossing of the backbone, and a batch's wait for its turn and its disks.
pub const BETWEEN_SEAMS_MS: u64 = 70;
/// The root's voters are a round trip apart.
const ROOT_COMMIT_MS: u64 = 80;
pub const TO_ROOT_MS: u64 = 50;
/// As in the leader.
const RECALL_WAIT_MS: u64 = 1500;

type Scopes = BTreeMap<Scope, Table>;

/// Only open loans are ever scanned.
#[derive(Default)]
struct Table {
    open: BTreeMap<String, Row>,
    others: HashMap<String, Row>,
}

pub struct Seams<'a> {
    world: &'a World,
    pub root: Scope,
    /// By the sites' indices.
    pub sites: Vec<Scope>,
    rows: Scopes,
    leaders: BTreeMap<Scope, Leader>,
    /// Items are created when they are first asked for.
    created: HashSet<String>,
    /// From the rows of the root's items.
    deals: HashMap<String, Deal>,
    /// How many claims the sites and the root have had.
    pub claims: [u64; 2],
}

struct Leader {
    book: Book,
    returns: BTreeSet<String>,
    claims: Vec<(DeviceIndex, Claim)>,
    /// By item: when its recall ends, and who is waiting.
    recalls: BTreeMap<String, (u64, Vec<Asked>)>,
}

struct Asked {
    till: DeviceIndex,
    claim: Claim,
    until_ms: u64,
}

struct Cut<'a> {
    rows: &'a Scopes,
    scope: Scope,
    sites: &'a [Scope],
}

impl Rows for Cut<'_> {
    fn row(&self, key: &str) -> Row {
        self.row_in(self.scope, key)
    }

    fn scan(&self, prefix: &str) -> Vec<(String, Row)> {
        self.rows[&self.scope].open.scan(prefix)
    }

    fn row_in(&self, scope: Scope, key: &str) -> Row {
        let Table { open, others } = &self.rows[&scope];
        if key.starts_with(OPEN_PREFIX) { open.get(key) } else { others.get(key) }
            .cloned()
            .unwrap_or_default()
    }

    fn sites(&self) -> Vec<Scope> {
        self.sites.to_vec()
    }
}

impl<'a> Seams<'a> {
    pub fn new(world: &'a World) -> Self {
        let scope = |name: &str| name.parse::<Scope>().expect("the lab's names are valid");
        let (root, sites) =
            (scope(ROOT), Vec::from_iter(world.fleet.sites.iter().map(|site| scope(&site.name))));
        let scopes = || sites.iter().copied().chain([root]);
        let leader = |scope| {
            let (returns, claims, recalls) = Default::default();
            (scope, Leader { book: Book::new(scope, 0), returns, claims, recalls })
        };
        let (rows, leaders) =
            (scopes().map(|scope| (scope, Table::default())).collect(), scopes().map(leader).collect());
        Self {
            world,
            root,
            sites,
            rows,
            leaders,
            created: HashSet::new(),
            deals: HashMap::new(),
            claims: [0; 2],
        }
    }

    /// Takes a claim at a seam. At a site, one for an item of the root goes on there unless the site has a slice.
    pub fn take_claim(&mut self, scope: Scope, till: DeviceIndex, mut claim: Claim) {
        if self.created.insert(claim.item.clone()) {
            self.create(claim.scope, &claim.item);
        }
        if scope != claim.scope {
            (claim.item, claim.scope) = (Slice::name(self.root, &claim.item), scope);
        }
        self.claims[usize::from(scope == self.root)] += 1;
        self.leaders.get_mut(&scope).expect("it has a seam").claims.push((till, claim));
    }

    /// Whether a desk would try a claim for one of the root's items on its site's slice.
    pub fn lets_lend(&self, site: Scope, item: &str) -> bool {
        self.deals.get(item).is_none_or(|deal| deal.lets_lend(site))
    }

    pub fn take_row(&mut self, dot: Dot, edit: Edit) {
        self.leaders.get_mut(&edit.scope).expect("it has a seam").returns.insert(edit.key.clone());
        self.merge(dot, edit);
    }

    pub fn decide(&mut self, agenda: &mut Agenda) {
        for scope in self.sites.clone().into_iter().chain([self.root]) {
            let sites = if scope == self.root { &self.sites[..] } else { &[] };
            let cut = Cut { rows: &self.rows, scope, sites };
            let claimant = |till: DeviceIndex| {
                let (device, home) = (DeviceId(till.0.into()), self.sites[self.world.fleet[till].site.0]);
                Claimant { device, holder: HolderId::of_life(device, LifeId(0)), home }
            };
            let leader = self.leaders.get_mut(&scope).expect("it has a seam");
            let (group, refused) = leader.decide(agenda.now_ms, &cut, claimant);
            for (Asked { till, mut claim, .. }, refusal) in refused {
                if let Some((owner, item)) = Slice::parse_name(&claim.item) {
                    (claim.scope, claim.item) = (owner, item.to_owned());
                    agenda.after(TO_ROOT_MS, Event::Claim(owner, till, Box::new(claim)));
                } else {
                    agenda.after(SITE_TO_TILL_MS, Event::Till(till, Input::Refused(claim.id, refusal)));
                }
            }
            group.into_iter().for_each(|group| self.spread(group, agenda));
        }
    }

    fn create(&mut self, scope: Scope, name: &str) {
        let item = self.world.catalog.identify(name, None).expect("it is in the catalog");
        let supply = Supply::Count(self.world.catalog.stock_of(Line::Item(item)));
        let (id, changes) = (RequestId(item.0.into()), vec![(name.to_owned(), StockChange::Create(supply))]);
        let cut = Cut { rows: &self.rows, scope, sites: if scope == self.root { &self.sites } else { &[] } };
        let mut draft = self.leaders.get_mut(&scope).expect("it has a seam").book.draft(&cut);
        draft
            .change_stock(DeviceId(0), &StockRequest { id, scope, changes, dry_run: false })
            .expect("it is new");
        draft.finish().into_iter().for_each(|group| self.spread(group, &mut Agenda::default()));
    }

    fn spread(&mut self, Group { dot, home, edits }: Group, agenda: &mut Agenda) {
        let (to_till_ms, to_seam_ms) = match home == self.root {
            true => (ROOT_COMMIT_MS + BETWEEN_SEAMS_MS + 10, ROOT_COMMIT_MS + BETWEEN_SEAMS_MS),
            false => (SITE_TO_TILL_MS, BETWEEN_SEAMS_MS),
        };
        for edit in edits {
            match &edit.op {
                Op::Write { value, .. } | Op::Revise(value) if edit.key.starts_with(RIGHT_PREFIX) => {
                    let right: Right = codec::decode(value).expect("the seam wrote it");
                    let input = if let Op::Revise(_) = edit.op { Input::Recalled } else { Input::Granted };
                    let till = DeviceIndex(right.device.0 as u32);
                    agenda.after(to_till_ms, Event::Till(till, input(Box::new(right))));
                }
                Op::Retire | Op::ConfirmHandBack(_) | Op::Add(_) => {}
                _ if edit.scope != home => agenda.after(to_seam_ms, Event::Row(dot, Box::new(edit))),
                Op::Write { value, .. } if home == self.root && edit.key.starts_with(ITEM_PREFIX) => {
                    let item: Item = codec::decode(value).expect("the seam wrote it");
                    self.deals.insert(edit.key[ITEM_PREFIX.len()..].to_owned(), item.deal);
                    self.merge(dot, edit);
                }
                _ => self.merge(dot, edit),
            }
        }
        self.leaders.get_mut(&home).expect("it has a seam").book.settle(dot.sequence);
    }

    fn merge(&mut self, dot: Dot, Edit { scope, key, op }: Edit) {
        let Table { open, others } = self.rows.get_mut(&scope).expect("it is a scope");
        let is_open = key.starts_with(OPEN_PREFIX);
        let mut row = if is_open { open.remove(&key) } else { others.remove(&key) }.unwrap_or_default();
        row.merge(dot, &op);
        let kept = (!row.is_empty()).then_some((key, row));
        if is_open { open.extend(kept) } else { others.extend(kept) }
    }
}

impl Leader {
    /// Returns first, then those who have waited for them, then newcomers, as a real one does.
    fn decide(
        &mut self,
        now_ms: u64,
        cut: &Cut<'_>,
        claimant: impl Fn(DeviceIndex) -> Claimant,
    ) -> (Option<Group>, Vec<(Asked, Refusal)>) {
        let until_ms = now_ms + RECALL_WAIT_MS;
        let (mut draft, mut queue, mut refused) = (self.book.draft(cut), Vec::new(), Vec::new());
        mem::take(&mut self.returns).iter().for_each(|key| draft.take_returns(key));
        self.recalls.retain(|item, (ends_ms, waiting)| {
            let due_ms = waiting.first().map_or(*ends_ms, |oldest| oldest.until_ms.min(*ends_ms));
            if now_ms < due_ms && !draft.changes_item(item) {
                return true;
            } else if *ends_ms <= now_ms {
                draft.end_recall(item);
            }
            queue.append(waiting);
            draft.item(item).is_some_and(|item| item.recalling)
        });
        queue.extend(self.claims.drain(..).map(|(till, claim)| Asked { till, claim, until_ms }));
        for asked in queue {
            match draft.claim(claimant(asked.till), &asked.claim) {
                Outcome::Granted => {}
                Outcome::Waiting if now_ms < asked.until_ms => {
                    self.recalls
                        .entry(asked.claim.item.clone())
                        .or_insert((until_ms, Vec::new()))
                        .1
                        .push(asked);
                }
                Outcome::Waiting => refused.push((asked, Refusal::NoneNow)),
                Outcome::Refused(refusal) => refused.push((asked, refusal)),
            }
        }
        for item in draft.recalled_items() {
            self.recalls.entry(item.clone()).or_default().0 = until_ms;
        }
        (draft.finish(), refused)
    }
}
