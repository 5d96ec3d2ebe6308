//! Servers that other programs keep from their cores, and where their site's lead goes.

use std::time::Duration;

use seamline_core::ServerId;

use super::leads::{gather, host_of_all};
use super::{machine, ms, one_site, stage, trade};
use crate::oracle::Stock;
use crate::plan::{Plan, scope};
use crate::steps::FOR_GOOD;
use crate::violation::{Rule, Verdict};
use crate::world::World;

const FIRST: ServerId = ServerId(1);
const TILL: usize = 0;

/// A site at which one till's customers all claim, one after another.
struct Site {
    world: World,
    has_customers: bool,
    host: ServerId,
    /// When all its devices were first at each new host.
    moves: Vec<Duration>,
    longest_wait: Duration,
}

impl Site {
    fn open() -> Verdict<Self> {
        let stock = vec![Stock::new(0, scope("north"), true, 2000)];
        let mut world = stage(Plan { stock, ..one_site(3, 4) }, 0)?;
        gather(&mut world)?;
        trade(&mut world, 3, |_| Ok(()))?;
        Ok(Self { world, has_customers: true, host: FIRST, moves: Vec::new(), longest_wait: Duration::ZERO })
    }

    /// `is_starved` is given each server, and the one that has the site.
    fn trade(&mut self, seconds: usize, is_starved: impl Fn(ServerId, ServerId) -> bool) -> Verdict {
        let (mut asked_at, mut is_waiting) = (self.world.now, false);
        trade(&mut self.world, seconds, |world| {
            if let Some(host) = host_of_all(world).filter(|&host| host != self.host) {
                self.host = host;
                self.moves.push(world.now);
            }
            for server in world.servers() {
                machine(world, server).crowded_until =
                    if is_starved(server, self.host) { FOR_GOOD } else { Duration::ZERO };
            }
            if is_waiting {
                let answer = world.handhelds[TILL].run.as_ref().and_then(|run| run.insistent?.1);
                Rule::Progress
                    .require(!matches!(answer, Some(Err(_))), || format!("a customer got {answer:?}"))?;
                self.longest_wait = self.longest_wait.max(world.now - asked_at);
                is_waiting = answer.is_none();
            } else if self.has_customers {
                asked_at = world.now;
                is_waiting = true;
                world.with_app(TILL, |app| app.insist(0, 1))?;
            }
            Ok(())
        })
        .map(drop)
    }
}

#[cfg_attr(test, test)]
pub(crate) fn a_starved_leader_hands_its_site_over_once_and_keeps_no_customer_waiting() -> Verdict {
    let mut site = Site::open()?;
    site.trade(6, |server, _| server == FIRST)?;
    Rule::Progress.require(site.host != FIRST, || "the site is still at the starved server".into())?;
    site.trade(4, |server, _| server == FIRST)?;
    site.has_customers = false;
    site.trade(40, |server, _| server == FIRST)?;
    Rule::Progress.require(site.moves.len() == 1, || format!("the site moved at {:?}", site.moves))?;
    site.has_customers = true;
    site.trade(10, |_, _| false)?;
    Rule::Progress.require(site.host == FIRST, || "the site has not come back".into())?;
    Rule::Progress
        .require(site.longest_wait <= ms(120), || format!("a customer waited for {:?}", site.longest_wait))
}

#[cfg_attr(test, test)]
pub(crate) fn a_lead_that_starves_whoever_has_it_moves_ever_less_often() -> Verdict {
    let mut site = Site { has_customers: false, ..Site::open()? };
    site.trade(150, |server, host| server == host)?;
    let is_lately = |at: &&Duration| site.world.now - **at <= ms(60_000);
    let late_moves = site.moves.iter().filter(is_lately).count();
    Rule::Quiet.require(site.moves.len() <= 6 && late_moves == 0, || format!("it moved at {:?}", site.moves))
}

#[test]
fn neither_a_short_spell_nor_one_that_all_servers_share_moves_a_lead() -> Verdict {
    let mut site = Site::open()?;
    site.trade(2, |server, _| server == FIRST)?;
    site.trade(5, |_, _| false)?;
    site.trade(20, |_, _| true)?;
    site.trade(10, |_, _| false)?;
    assert!(site.moves.is_empty(), "it moved at {:?}", site.moves);
    Ok(())
}
