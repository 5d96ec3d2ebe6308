//! The last phase of a run with a forger: under one dot, it sells a unit at one server and hands it back at another.
//!
//! Each scope keeps whichever version its hosts come to agree on. If the home keeps the sale and the lender has freed
//! the unit, the right must raise the alarm. And some server must name the forger.

use std::time::Duration;

use seamline_core::protocol::{ToServer, Upload};
use seamline_core::rights::{Claim, ClaimId, Loan, Return, Right, Want};
use seamline_core::{Edit, HolderId, LifeId, Op, RunId};

use crate::forgery::await_agreement;
use crate::oracle::with_prefix;
use crate::steps::heal;
use crate::violation::{Rule, Verdict};
use crate::world::{FORGER, World};

const SALE_KEY: &str = "a-forged-sale";
/// The forger reads no answers, so it allows this long for each message to take effect.
const STEP_TIME: Duration = Duration::from_secs(3);

pub(crate) fn swindle(world: &mut World) -> Verdict {
    let index = world.plan.stock.iter().position(|stock| !stock.is_seated);
    let (Some(&operator), Some(index)) = (world.running_devices().first(), index) else { return Ok(()) };
    let (home, run) = (world.handhelds[operator].identity.home, RunId(world.dice.number()));
    let hosts = world.dice.shuffled(world.plan.topology.hosts(home));
    let &[one, other, ..] = &hosts[..] else { return Ok(()) };
    tracing::warn!(%home, "swindle");
    world.with_app(operator, |app| app.replenish(index))?;
    heal(world)?;

    let (scope, item) = (world.plan.stock[index].scope, world.plan.stock[index].item.clone());
    let claim = Claim { for_later: true, ..Claim::new(ClaimId(1), scope, item, Want::Count(1)) };
    world.say_as_forger((one, home), run, ToServer::Claims(vec![claim]));
    world.run_for(STEP_TIME)?;
    let (rows, prefix) = (world.inspect(one, home)?, Right::prefix(HolderId::of_life(FORGER, LifeId(0))));
    let right = with_prefix(&rows, &prefix).find_map(|(_, row)| Right::from_row(row));
    let Some((Right { grant, .. }, units)) = right else { return Ok(()) };

    let edit = |key, op| Edit { scope: home, key, op };
    let sale = vec![
        edit(SALE_KEY.into(), Op::Add(1)),
        edit(grant.right_key(), Op::Spend(units.clone(), Vec::new())),
    ];
    let returned = Return::new(grant.clone(), units.clone(), true);
    let hand_back = vec![returned.edit(), edit(grant.right_key(), Op::HandBack(units))];
    for (server, edits) in [(one, sale), (other, hand_back)] {
        let upload = Upload { run, first: 1, groups: vec![edits] };
        world.say_as_forger((server, home), run, ToServer::Upload(upload));
    }
    world.run_for(STEP_TIME)?;

    let scopes = await_agreement(world)?;
    let loan_key = Loan::open_key(&grant.name_at_lender(), grant.holder, grant.claim);
    if scopes[&home].contains_key(SALE_KEY) && !scopes[&grant.lender].contains_key(&loan_key) {
        world.coverage.note("sale: kept, although its forged hand-back freed the unit");
        let usage = scopes[&home].get(&grant.right_key()).and_then(|row| row.usage.as_ref());
        Rule::Alarm.require(usage.is_some_and(|usage| !usage.twice.is_empty()), || {
            format!("{} is sold and on sale again, and raises no alarm", grant.right_key())
        })?;
    }
    let mut statuses = world.hosts.values().filter_map(|host| host.status(world.now));
    Rule::Alarm
        .require(statuses.any(|status| !status.forgers.is_empty()), || "no server names the forger".into())
}
