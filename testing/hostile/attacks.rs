//! The dearest messages that pass the limits, some that do not, and the rows that make them dear.

use std::time::Duration;

use seamline_core::limits::*;
use seamline_core::protocol::*;
use seamline_core::rights::{
    Claim, ClaimId, Return, Right, SeatMap, StockChange, StockRequest, Supply, Want,
};
use seamline_core::{Dot, Edit, Op, RunId, Salt, Shape, Units, WriterId};
use seamline_device::Device;

use crate::harness::*;

const RUN: RunId = RunId(1);
/// Rows of as many bytes as are shown. There are far more than a step reads.
const HUGE_ROWS: u64 = 32;
/// The versions of the row `crowd`.
const CROWD: u64 = 2 * GROUP_DOTS_MAX as u64;
/// How many rights are sold in as many separate runs of units as may be.
const SCATTERED_RIGHTS: usize = 128;
/// How many further groups can each take rows of their own across the spill line.
const FULL_SETS: u64 = 8;

pub struct Attack {
    pub name: &'static str,
    pub thief: Thief,
    /// How many messages it sends before it waits for the answer to the last. With none, it never waits.
    window: usize,
    /// The message of that number, from 0. A greeting goes on a connection of its own.
    message: fn(&Rows, u64) -> Option<ToServer>,
}

/// The device that makes an attack.
pub enum Thief {
    /// A new one, with this role.
    New(&'static str),
    /// One that has got ready for it.
    Ready(fn(&Rows) -> &RawDevice),
}

const fn attack(name: &'static str, window: usize, message: fn(&Rows, u64) -> Option<ToServer>) -> Attack {
    Attack { name, thief: Thief::New("member"), window, message }
}

pub const ATTACKS: &[Attack] = &[
    attack("none", 0, |_, _| None),
    attack("upload: the largest values", 2, |_, number| {
        upload(
            number,
            (0..4).map(|part| blind_write(north(), &format!("new/{number}/{part}"), noise(131_000))),
        )
    }),
    attack("upload: the most edits, to new rows", 32, |_, number| {
        upload(number, (0..GROUP_EDITS_MAX).map(|row| add(north(), &format!("new/{number}/{row}"))))
    }),
    attack("upload: the most edits, to the largest rows", 32, |_, number| {
        let huge = (0..HUGE_ROWS).map(|row| format!("huge/{row}")).chain(["giant".into(), "crowd".into()]);
        upload(number, huge.chain(full_rows()).take(GROUP_EDITS_MAX).map(|key| add(north(), &key)))
    }),
    attack("upload: the most edits, each across the spill line", 32, |_, number| {
        let remove = |key| Edit { scope: north(), key, op: Op::Remove { replaces: Vec::new() } };
        let edit =
            |key: String| if number % 2 == 0 { blind_write(north(), &key, Vec::new()) } else { remove(key) };
        upload(number, full_rows().map(edit))
    }),
    attack("upload: such groups for different rows, all in one frame", 1, |_, number| {
        let op = match number % 2 {
            0 => Op::Write { replaces: Vec::new(), value: Default::default() },
            _ => Op::Remove { replaces: Vec::new() },
        };
        let group =
            |set| other_full_rows(set).map(|key| Edit { scope: north(), key, op: op.clone() }).collect();
        let groups = (0..FULL_SETS).map(group).collect();
        Some(ToServer::Upload(Upload { run: RUN, first: number * FULL_SETS + 1, groups }))
    }),
    attack("upload: the most dots, out of the most crowded row", 16, |rows, number| {
        let replaces = rows.crowd.chunks(GROUP_DOTS_MAX).cycle().nth(number as usize)?.to_vec();
        upload(number, [Edit { scope: north(), key: "crowd".into(), op: Op::Remove { replaces } }])
    }),
    Attack {
        thief: Thief::Ready(|rows| &rows.holder),
        ..attack("upload: sales from the most scattered rights", UPLOAD_WINDOW_GROUPS, |rows, number| {
            let spend =
                |(key, first): &(String, u64)| spend(key, [first + 2 * number + 1].into_iter().collect());
            let rights = rows.rights.chunks(GROUP_SCATTER_MAX / SCATTER_MAX).cycle().nth(number as usize)?;
            upload(number, rights.iter().map(spend))
        })
    },
    Attack {
        thief: Thief::Ready(|rows| &rows.splinterer),
        ..attack("upload: the most groups, from rights granted in most runs", 1, |rows, number| {
            let sale = |right: &Right| spend(&right.grant.right_key(), right.units.lowest(1));
            let groups = vec![rows.splintered.iter().map(sale).collect(); UPLOAD_WINDOW_GROUPS];
            Some(ToServer::Upload(Upload { run: RUN, first: number * groups.len() as u64 + 1, groups }))
        })
    },
    Attack {
        thief: Thief::Ready(|rows| &rows.refunder),
        ..attack("upload: single refunds, from a loan in most runs", 4, |rows, number| {
            let Right { grant, units, .. } = &rows.refunded;
            let unit = units.iter().nth(number as usize)?;
            upload(number, [Return::new(grant.clone(), (unit..unit + 1).into(), false).refund_edit()])
        })
    },
    attack("upload: a frame of edits, over the limit", 1, |_, _| {
        upload(0, vec![add(north(), "x"); UPLOAD_FRAME_BYTES_MAX / 11])
    }),
    attack("upload: a frame of empty groups, over the limit", 1, |_, _| {
        let groups = vec![Vec::new(); UPLOAD_FRAME_BYTES_MAX - 32];
        Some(ToServer::Upload(Upload { run: RUN, first: 1, groups }))
    }),
    attack("hello: the most runs and shapes, and a frame of bookmark", 1, |rows, _| {
        let includes = vec![rows.first_cut.position; UPLOAD_FRAME_BYTES_MAX / 12];
        let shown = Some(Bookmark { includes, ..rows.first_cut.clone() });
        let shapes = (0..SHAPES_MAX as u32).map(|id| {
            let (shape, interval) = (shape(id), Duration::ZERO);
            Watched { id: ShapeId(id), shape, interval, held: true, staged: None }
        });
        let runs = (0..RUNS_MAX as u64).map(RunId).collect();
        Some(ToServer::Hello(Hello { shown, shapes: shapes.collect(), ..hello(runs) }))
    }),
    attack("watch: the largest rows, over and over", 0, |_, number| {
        let id = (number / 2) as u32;
        Some(match id.checked_sub(SHAPES_MAX as u32 - 1).filter(|_| number % 2 == 0) {
            Some(oldest) => ToServer::Unwatch(ShapeId(oldest)),
            None => ToServer::Watch(ShapeId(id), shape(id % SHAPES_MAX as u32), Duration::ZERO),
        })
    }),
    attack("read: the largest row, as every key", READS_MAX, |_, number| {
        read(number, vec!["giant".into(); READ_TARGETS_MAX], Vec::new())
    }),
    attack("read: the most prefixes, all of the largest rows", READS_MAX, |_, number| {
        read(number, Vec::new(), (0..READ_TARGETS_MAX).map(|index| "huge/"[..index % 5 + 1].into()).collect())
    }),
    attack("read: the most prefixes, the longest, of nothing", 4, |_, number| {
        read(
            number,
            Vec::new(),
            (0..READ_TARGETS_MAX).map(|index| format!("{index:0KEY_BYTES_MAX$}")).collect(),
        )
    }),
    attack("claims: the most, for more seats together than there are", 0, |_, number| {
        claims(number, CLAIMS_MAX, |index| Want::Together(101 + index))
    }),
    attack("claims: a frame of seats", 0, |_, number| {
        claims(number, 30, |_| Want::Seats((0..SEATS_MAX).rev().map(seat).collect()))
    }),
    attack("cancel: a flood", 0, |_, number| Some(ToServer::Cancel(north(), ClaimId(number)))),
    attack("heartbeat: a flood", 0, |_, _| Some(ToServer::Heartbeat)),
    attack("stock: a frame of seats, from a role that may not", 1, |_, number| stock(number, 34)),
    Attack {
        thief: Thief::New("operator"),
        ..attack("stock: the most seats, from an operator", 1, |_, number| {
            stock(number, STOCK_SEATS_MAX / SEATS_MAX)
        })
    },
];

/// What is stored before any attack.
pub struct Rows {
    first_cut: Bookmark,
    crowd: Vec<Dot>,
    holder: RawDevice,
    /// The key and the first unit of each of its rights. Every other unit is sold.
    rights: Vec<(String, u64)>,
    splinterer: RawDevice,
    /// As many of its rights as one group may use. Each was granted in thousands of runs.
    splintered: Vec<Right>,
    refunder: RawDevice,
    /// Another such right, which it has sold in full.
    refunded: Right,
}

impl Rows {
    pub async fn fill(cluster: &Cluster, operator: &Device) -> Self {
        operator.create_item(north(), "arena", arena()).await.unwrap();
        let join = async || RawDevice::join(cluster, north()).await;
        let (huge, giant, full, crowd) = (join().await, join().await, join().await, join().await);
        let mut session = huge.welcomed(cluster, 1).await;
        let ToDevice::Cut(cut) = session.ask(ToServer::Heartbeat, |it| matches!(it, ToDevice::Cut(_))).await
        else {
            unreachable!()
        };
        let versions = (ROW_BYTES_SHOWN_MAX / VALUE_BYTES_MAX) as u64;
        let large = |key: &str| vec![blind_write(north(), key, noise(VALUE_BYTES_MAX))];
        let giant_versions = (FRAME_BYTES_MAX / VALUE_BYTES_MAX + 1) as u64;
        let (holder, fuller) = (join().await, join().await);
        let (rights, ..) = tokio::join!(
            scatter_rights(&holder, cluster, operator),
            huge.upload_from_runs(cluster, 0..HUGE_ROWS * versions, |run| large(&format!(
                "huge/{}",
                run / versions
            ))),
            giant.upload_from_runs(cluster, 0..giant_versions, |_| large("giant")),
            full.upload_from_runs(cluster, 0..4, |_| {
                full_rows().map(|key| blind_write(north(), &key, noise(480))).collect()
            }),
            fuller.upload_from_runs(cluster, 0..4 * FULL_SETS, |run| {
                other_full_rows(run / 4).map(|key| blind_write(north(), &key, noise(480))).collect()
            }),
            crowd.upload_from_runs(cluster, 0..CROWD, |_| vec![blind_write(north(), "crowd", Vec::new())]),
        );
        let (splinterer, mut splintered) = (join().await, Vec::new());
        for number in 0..=(GROUP_GRANTED_RUNS_MAX / SCATTER_MAX) as u64 {
            splintered.push(splinterer.splintered_right(cluster, operator, number).await);
        }
        let refunder = join().await;
        let refunded = refunder.splintered_right(cluster, operator, splintered.len() as u64).await;
        let sale = |_| vec![spend(&refunded.grant.right_key(), refunded.units.clone())];
        refunder.upload_from_runs(cluster, 0..1, sale).await;
        let dot = |run| {
            Dot { writer: WriterId::of_run(crowd.id, RunId(run)), sequence: 1 }
                .salted(Salt::of(RunId(run), 1))
        };
        Self {
            first_cut: cut.bookmark,
            crowd: (0..CROWD).map(dot).collect(),
            holder,
            rights,
            splinterer,
            splintered,
            refunder,
            refunded,
        }
    }
}

async fn scatter_rights(holder: &RawDevice, cluster: &Cluster, operator: &Device) -> Vec<(String, u64)> {
    let units = 2 * SCATTER_MAX as u64;
    operator.create_item(north(), "sand", Supply::Count(units * SCATTERED_RIGHTS as u64)).await.unwrap();
    let claim = |id| {
        let (id, want) = (ClaimId(id as u64), Want::Count(units));
        Claim::new(id, north(), "sand", want)
    };
    let mut session = holder.welcomed(cluster, 1).await;
    session.sender.send(&ToServer::Claims((1..=SCATTERED_RIGHTS).map(claim).collect())).await.unwrap();
    let mut rights = Vec::new();
    eventually("the rights", async || {
        rights.clear();
        let prefixes = vec![Right::prefix_of_device(holder.id)];
        let read =
            ToServer::Read(RequestId(0), Read { scope: north(), keys: Vec::new(), prefixes, after: None });
        session.sender.send(&ToServer::Applied(u64::MAX)).await.unwrap();
        if let ToDevice::Read(_, Ok(page)) = session.ask(read, |it| matches!(it, ToDevice::Read(..))).await {
            let first = |row| Right::from_row(row).unwrap().1.iter().next().unwrap();
            rights.extend(page.rows.iter().map(|keyed| (keyed.0.clone(), first(&keyed.1))));
        }
        rights.len() == SCATTERED_RIGHTS
    })
    .await;
    let scatter = |run: u64| {
        let (key, first) = &rights[run as usize - 2];
        vec![spend(key, (*first..first + units).step_by(2).collect())]
    };
    holder.upload_from_runs(cluster, 2..2 + SCATTERED_RIGHTS as u64, scatter).await;
    rights
}

fn spend(key: &str, units: Units) -> Edit {
    Edit { scope: north(), key: key.to_owned(), op: Op::Spend(units, Vec::new()) }
}

impl Attack {
    /// Goes on for ever, and calls again whenever it is sent away.
    pub async fn run(&self, thief: &RawDevice, rows: &Rows, cluster: &Cluster, sent: &mut u64) {
        while let Some(first) = (self.message)(rows, *sent) {
            if let ToServer::Hello(greeting) = first {
                thief.greeted_with(cluster, 1, &greeting).await;
                *sent += 1;
            } else {
                self.flood(thief.welcomed(cluster, 1).await, rows, sent).await;
            }
        }
        std::future::pending().await
    }

    async fn flood(&self, mut session: RawSession<ToServer>, rows: &Rows, sent: &mut u64) -> Option<()> {
        let mut stored = 0;
        loop {
            let mut last = ToServer::Heartbeat;
            for _ in 0..self.window.max(1) {
                last = (self.message)(rows, *sent)?;
                session.sender.send(&last).await.ok()?;
                *sent += 1;
            }
            loop {
                let answer = tokio::select! {
                    biased;
                    answer = session.receiver.receive() => answer.ok()?,
                    () = tokio::task::yield_now(), if self.window == 0 => break,
                };
                match (answer, &last) {
                    (ToDevice::Goodbye(_), _) => return None,
                    (ToDevice::Cut(_) | ToDevice::Stage(_) | ToDevice::AbridgedStage(_), _) => {
                        stored += 1;
                        session.sender.send(&ToServer::Applied(stored)).await.ok()?;
                    }
                    (ToDevice::Receipt(dot), ToServer::Upload(upload))
                        if dot.sequence + 1 == upload.first + upload.groups.len() as u64 =>
                    {
                        break;
                    }
                    (ToDevice::Read(id, _), ToServer::Read(asked, _)) if id == *asked => break,
                    (ToDevice::Stock(..), _) => break,
                    _ => {}
                }
            }
        }
    }
}

/// Bytes that do not compress.
fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    rand::fill(&mut noise[..]);
    noise
}

/// Rows that one more version would make spill.
fn full_rows() -> impl Iterator<Item = String> {
    (0..GROUP_EDITS_MAX).map(|row| format!("full/{row}"))
}

fn other_full_rows(set: u64) -> impl Iterator<Item = String> {
    full_rows().map(move |key| format!("{set}/{key}"))
}

/// The first are nested as deep as may be. The rest have some of the many small rows each.
fn shape(id: u32) -> Shape {
    let nested = ["", "h", "hu", "hug", "huge", "huge/", "huge/1", "huge/10"].get(id as usize);
    Shape::new(north(), nested.map_or_else(|| format!("full/{id}"), |&prefix| prefix.to_owned()))
}

fn upload(number: u64, edits: impl IntoIterator<Item = Edit>) -> Option<ToServer> {
    Some(ToServer::Upload(Upload { run: RUN, first: number + 1, groups: vec![Vec::from_iter(edits)] }))
}

fn read(number: u64, keys: Vec<String>, prefixes: Vec<String>) -> Option<ToServer> {
    Some(ToServer::Read(RequestId(number), Read { scope: north(), keys, prefixes, after: None }))
}

fn claims(number: u64, count: usize, want: impl Fn(u64) -> Want) -> Option<ToServer> {
    let claim = |index| {
        let id = ClaimId(number * count as u64 + index);
        Claim::new(id, north(), "arena", want(index))
    };
    Some(ToServer::Claims((0..count as u64).map(claim).collect()))
}

fn seat(index: usize) -> String {
    format!("s{index}")
}

/// The largest seat map, in rows of 100.
fn arena() -> Supply {
    let seats = Vec::from_iter((0..SEATS_MAX).map(seat));
    Supply::Seats(SeatMap(seats.chunks(100).map(<[_]>::to_vec).collect()))
}

fn stock(number: u64, items: usize) -> Option<ToServer> {
    let changes = (0..items).map(|item| (format!("arena-{number}-{item}"), StockChange::Create(arena())));
    let (id, changes) = (RequestId(number), changes.collect());
    Some(ToServer::Stock(StockRequest { id, scope: north(), changes, dry_run: false, key: None }))
}
