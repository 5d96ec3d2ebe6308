//! An overview of the cluster, in words.

use seamline_core::{Scope, ServerId};
use seamline_server::{FOUNDING_VERSION, Order, Overview};

const UNFOUNDED_ADVICE: &str = "\nIf this cluster has never had a leader, some server has not started, or started on an empty directory. \
Give that one the data-N that `seamline init` made, in place of its data.";

/// What `seamline cluster show` prints.
pub fn tables(overview: &Overview) -> String {
    let (placement, topology) = (&overview.placement, &overview.placement.topology);
    let replacement = placement.replace_after.map_or("only by hand".to_owned(), |it| format!("after {it:?}"));
    let mut lines = vec![
        format!("Placement {}. A silent host is replaced {replacement}.\n", topology.version),
        format!("{:<7} {:<24} {:<12} state", "server", "address", "region"),
    ];
    for (&id, info) in &topology.servers {
        lines.push(format!(
            "{:<7} {:<24} {:<12} {}",
            id.0,
            info.address,
            info.region,
            server_state(overview, id)
        ));
    }
    lines.push(format!("\n{:<24} {:<12} seam", "scope", "hosts"));
    for (&scope, hosts) in &topology.scopes {
        let hosts = if scope == topology.root { "all".to_owned() } else { list(hosts) };
        let name = if topology.stock_scopes.contains(&scope) {
            format!("{scope} (stock)")
        } else {
            scope.to_string()
        };
        lines.push(format!("{name:<24} {hosts:<12} {}", scope_state(overview, scope)));
    }
    let is_new = topology.version <= FOUNDING_VERSION && !topology.incarnation.is_restored();
    if is_new && topology.scopes.keys().all(|&scope| overview.leader(scope).is_none()) {
        lines.push(UNFOUNDED_ADVICE.to_owned());
    }
    lines.join("\n")
}

/// What an order is waiting for.
pub fn progress(overview: &Overview, order: &Order) -> String {
    let scopes = match *order {
        Order::AddServer(server, _) => return format!("server {server}: {}", server_state(overview, server)),
        Order::Drain(server, _) => overview.duties(server),
        Order::AddScope(scope, _)
        | Order::AddStockScope(scope, _)
        | Order::Move(scope, _)
        | Order::ForceSeam(scope, _) => vec![scope],
        Order::Access(_) | Order::ShutOut(_) | Order::SetAddresses(_) | Order::GiveUpRegion(_) => {
            return "agreed, and on its way to every server".to_owned();
        }
        _ => Vec::new(),
    };
    let lines: Vec<_> =
        scopes.iter().map(|&scope| format!("{scope}: {}", scope_state(overview, scope))).collect();
    lines.join("\n")
}

fn server_state(overview: &Overview, server: ServerId) -> String {
    let state = match overview.present.get(&server) {
        Some(standing) if standing.is_serving => "serving".to_owned(),
        Some(_) => "catching up".to_owned(),
        None => format!("silent for {} s", overview.absent.get(&server).map_or(0, |it| it.as_secs() / 5 * 5)),
    };
    if overview.dissenter() == Some(server) {
        return format!("{state}; FOUNDED WITH ANOTHER cluster.toml than the server that was asked");
    }
    match overview.placement.draining.contains_key(&server) {
        true if overview.duties(server).is_empty() => format!("{state}; drained"),
        true => format!("{state}; draining"),
        false => state,
    }
}

/// Who votes in a scope's seam, and anything that is unusual about it or its hosts.
pub fn scope_state(overview: &Overview, scope: Scope) -> String {
    let (voters, destination) = (overview.voters(scope), overview.placement.destination(scope));
    let leader = overview.leader(scope).map_or("NO LEADER".to_owned(), |leader| format!("led by {leader}"));
    let mut remarks = vec![format!("voters {}, {leader}", list(voters))];
    if destination.iter().any(|host| !voters.contains(host)) {
        remarks.push(format!("moving to {}", list(destination)));
    }
    let leavers = voters.iter().filter(|voter| !destination.contains(voter));
    let mut keepers = Vec::from_iter(destination.iter().chain(leavers).copied());
    let far_heirs = overview.keepers(scope).far_heirs;
    keepers.extend(Vec::from_iter(far_heirs.into_iter().filter(|heir| !keepers.contains(heir))));
    for server in keepers.into_iter().filter(|&server| !overview.serves(server, scope)) {
        let role = if overview.keepers(scope).is_near(server) { "" } else { "far host " };
        let copying = overview.present.get(&server).map(|it| it.copying.iter().find(|(of, _)| *of == scope));
        remarks.push(match copying {
            None => format!("{role}{server} is silent"),
            Some(Some((_, percent))) => format!("{role}{server} has copied {percent}%"),
            Some(None) => format!("{role}{server} is not ready"),
        });
    }
    if overview.is_left_to_far_hosts(scope) {
        remarks.push(
            "it stays on its hosts until one is back, its seam is forced, or their region is given up"
                .to_owned(),
        );
    }
    let is_hosted = overview.present.values().any(|standing| standing.hosted.contains(&scope));
    if let Some(keeper) = overview.keeper_of_set_aside(scope).filter(|_| !is_hosted) {
        remarks.push(format!("no host in reach has it, and {keeper} has OLD ROWS set aside: keep that disk"));
    }
    let waiting = overview.to_vouch_for(scope);
    if !waiting.is_empty() {
        remarks.push(format!("if no disk was restored, run `seamline cluster vouch {}`", list(&waiting)));
    }
    if overview.has_promised_voter(scope) {
        remarks.push(
            "is being forced: if that has stopped and a voter is dead, run `force-seam` again".to_owned(),
        );
    }
    let unsure = overview.unsure_members();
    if scope == overview.placement.topology.root && overview.leader(scope).is_some() && !unsure.is_empty() {
        let advice =
            format!("if the silent members are stopped, run `seamline cluster vouch {}`", list(&unsure));
        remarks.push(format!("no log can be pruned: {advice}"));
    }
    if overview.leader(scope).is_some() && !overview.is_in_force(scope) {
        remarks.push("waiting for a majority of the members".to_owned());
    }
    if overview.charters.get(&scope).is_some_and(|charter| !charter.overruled.is_empty()) {
        remarks.push("was forced".to_owned());
    }
    remarks.join("; ")
}

fn list(servers: &[ServerId]) -> String {
    servers.iter().map(ServerId::to_string).collect::<Vec<_>>().join(",")
}
