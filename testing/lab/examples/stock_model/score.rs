//! The figures, by the lab's definitions, and how much offline fill any policy could have had.

use std::collections::{HashMap, VecDeque};

use seamline_lab::world::{DeviceIndex, ItemIndex, Kind, Owner, SiteIndex, World};

/// A refusal is false if the units were within reach until this long after it.
const GRACE_MS: u64 = 5000;
/// A sale needs about 70 ms more to reach the gates, so a slower answer misses 250 ms.
const SLOW_ANSWER_MS: u64 = 180;
/// What any claim on the root takes here.
const ROOT_ANSWER_MS: u64 = 210;
/// Offline sales are sorted by how many such outages their scarcest item would last the fleet.
const LASTS_OUTAGES: [f64; 4] = [0.25, 1.0, 4.0, f64::INFINITY];

pub struct Request {
    pub kind: Kind,
    pub site: SiteIndex,
    pub asked_ms: u64,
    pub is_online: bool,
    /// Whether its lines are all in the assortment, and unseated.
    pub is_stocked: bool,
    pub items: Vec<ItemIndex>,
    pub seats: Vec<ItemIndex>,
}

#[derive(Clone, Copy, Default)]
struct Stock {
    unsold: i64,
    stranded: i64,
    /// When it last had no unit within reach.
    empty_ms: u64,
}

#[derive(Clone, Copy, Default)]
struct Share {
    part: f64,
    whole: f64,
}

pub struct Score<'a> {
    world: &'a World,
    stock: Vec<Stock>,
    stranded: HashMap<DeviceIndex, Vec<(ItemIndex, i64)>>,
    refusals: VecDeque<(u64, Request)>,
    /// For each item, its unsold units when the outage began, over what the whole fleet would ask for during it.
    lasts_outages: HashMap<ItemIndex, f64>,
    fill: [Share; LASTS_OUTAGES.len()],
    fill_bound: Share,
    refused: Share,
    false_refusals: Share,
    slow: Share,
    /// By site, how long each sale waited for its answer.
    answers_ms: Vec<Vec<u64>>,
    root_seats: Share,
}

impl Share {
    fn add(&mut self, part: impl Into<f64>) {
        (self.part, self.whole) = (self.part + part.into(), self.whole + 1.0);
    }

    fn sum(shares: &[Self]) -> Self {
        Self { part: shares.iter().map(|it| it.part).sum(), whole: shares.iter().map(|it| it.whole).sum() }
    }

    fn percent(self) -> f64 {
        100.0 * self.part / self.whole
    }
}

impl<'a> Score<'a> {
    pub fn new(world: &'a World) -> Self {
        let stock =
            world.catalog.items.iter().map(|item| Stock { unsold: item.stock as i64, ..Stock::default() });
        let (stranded, refusals, lasts_outages, fill, fill_bound, refused, false_refusals, root_seats) =
            Default::default();
        let (stock, answers_ms) = (stock.collect(), vec![Vec::new(); world.fleet.sites.len()]);
        Self {
            world,
            stock,
            stranded,
            refusals,
            lasts_outages,
            fill,
            fill_bound,
            refused,
            false_refusals,
            slow: Share::default(),
            answers_ms,
            root_seats,
        }
    }

    /// A policy that cannot know which sites will be cut off must share an item's units among them all. So on
    /// average it fills no more of the demand for it than it could if the whole fleet were offline.
    pub fn begin_outage(&mut self, lines_per_s: HashMap<ItemIndex, f64>, for_s: f64) {
        let lasts = |(item, rate): (ItemIndex, f64)| {
            (item, self.stock[item.0 as usize].unsold as f64 / (rate * for_s))
        };
        self.lasts_outages = lines_per_s.into_iter().map(lasts).collect();
    }

    /// Sells a request's seats, unless one is taken.
    pub fn take_seats(&mut self, request: &Request) -> bool {
        let are_free = request.seats.iter().all(|seat| self.stock[seat.0 as usize].unsold > 0);
        if are_free {
            request.seats.iter().for_each(|seat| self.stock[seat.0 as usize].unsold = 0);
        } else {
            self.false_refusals.add(false);
        }
        are_free
    }

    pub fn sell(&mut self, item: &str, units: i64, now_ms: u64) {
        let stock = &mut self.stock
            [self.world.catalog.identify(item, None).expect("it is in the catalog").0 as usize];
        if stock.unsold <= stock.stranded {
            stock.empty_ms = now_ms;
        }
        stock.unsold -= units;
    }

    pub fn strand(&mut self, till: DeviceIndex, item: &str, units: i64) {
        let item = self.world.catalog.identify(item, None).expect("it is in the catalog");
        self.stock[item.0 as usize].stranded += units;
        self.stranded.entry(till).or_default().push((item, units));
    }

    pub fn come_back(&mut self, till: DeviceIndex, now_ms: u64) {
        for (item, units) in self.stranded.remove(&till).unwrap_or_default() {
            let stock = &mut self.stock[item.0 as usize];
            if stock.unsold <= stock.stranded {
                stock.empty_ms = now_ms;
            }
            stock.stranded -= units;
        }
    }

    pub fn confirm(&mut self, request: &Request, now_ms: u64) {
        if !request.is_online {
            return self.note_offline(request, true);
        }
        let has_root_seat = request.seats.iter().any(|&seat| self.world.catalog[seat].owner == Owner::Tour);
        let answer_ms = (now_ms - request.asked_ms).max(if has_root_seat { ROOT_ANSWER_MS } else { 0 });
        self.answers_ms[request.site.0].push(answer_ms);
        self.slow.add(answer_ms > SLOW_ANSWER_MS);
        self.root_seats.add(has_root_seat);
        self.refused.add(false);
        self.false_refusals.add(false);
    }

    pub fn refuse(&mut self, request: Request, now_ms: u64) {
        if request.is_online {
            self.refused.add(true);
            self.refusals.push_back((now_ms + GRACE_MS, request));
        } else if request.items.iter().all(|item| self.stock[item.0 as usize].unsold > 0) {
            self.note_offline(&request, false);
        }
    }

    pub fn judge_refusals(&mut self, now_ms: u64) {
        while self.refusals.front().is_some_and(|(due_ms, _)| *due_ms <= now_ms) {
            let (_, request) = self.refusals.pop_front().expect("just seen");
            let mut stock = request.items.iter().map(|item| self.stock[item.0 as usize]);
            self.false_refusals
                .add(stock.all(|it| it.unsold > it.stranded && it.empty_ms < request.asked_ms));
        }
    }

    pub fn print(mut self, [site_claims, root_claims]: [u64; 2]) {
        let (fill, bound) = (Share::sum(&self.fill), self.fill_bound.percent());
        if fill.whole > 0.0 {
            println!("offline fill: {:.1}%, and no policy could expect over {bound:.1}%", fill.percent());
        }
        for (lasts, share) in LASTS_OUTAGES.iter().zip(self.fill).filter(|(_, share)| share.whole > 0.0) {
            let sales = 100.0 * share.whole / fill.whole;
            println!("  lasts up to {lasts} outages: {:.1}% of {sales:.0}% of sales", share.percent());
        }
        println!("refused: {:.2}%, falsely {:.2}%", self.refused.percent(), self.false_refusals.percent());
        let (slow, seats) = (self.slow.percent(), self.root_seats.percent());
        println!("slow sales: {slow:.2}%, for the root's seats {seats:.2}%");
        let mut p99_ms = Vec::from_iter(self.answers_ms.iter_mut().filter_map(|site| quantile(site, 0.99)));
        if let (Some(median), Some(worst)) = (quantile(&mut p99_ms, 0.5), quantile(&mut p99_ms, 1.0)) {
            println!("slowest hundredth of answers: {median} ms at the median site, {worst} at the worst");
        }
        println!("claims: {site_claims} at sites, {root_claims} at the root");
    }

    fn note_offline(&mut self, request: &Request, is_filled: bool) {
        if request.kind == Kind::Sale && request.is_stocked {
            let lasts = request.items.iter().filter_map(|item| self.lasts_outages.get(item).copied());
            let lasts = lasts.fold(f64::INFINITY, f64::min);
            self.fill[LASTS_OUTAGES.partition_point(|&bound| bound < lasts)].add(is_filled);
            self.fill_bound.add(lasts.min(1.0));
        }
    }
}

fn quantile(values: &mut [u64], share: f64) -> Option<u64> {
    let place = (values.len().checked_sub(1)? as f64 * share) as usize;
    Some(*values.select_nth_unstable(place).1)
}
