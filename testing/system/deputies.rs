//! Servers, and not commands, judge what an operator's certificate may do.

use std::time::Duration;

use seamline_core::{DeviceId, Dot, Format, ServerId, ServerInfo, WriterId};
use seamline_link::{Deputy, Dialer, LinkError, Power, Receiver, Sender};
use seamline_server::{
    AccessOrder, DeviceCall, Inquiry, OperatorAnswer, OperatorCall, Order, Ruling, Survey, UpgradeStep,
};

use crate::harness::*;

type Line = (Sender<OperatorCall>, Receiver<OperatorAnswer>);

async fn issue(cluster: &Cluster, power: Power) -> Deputy {
    let arguments = format!("issue {power} --power {power} --devices 1 --cluster . --into {power}");
    output_of(&mut cluster.command("operator", &arguments)).await;
    Deputy::from_pem(&cluster.secret(&format!("{power}/operator.pem"))).unwrap()
}

async fn dial(cluster: &Cluster, deputy: &Deputy, server: u16) -> Result<Line, LinkError> {
    let dialer = Dialer::new(deputy.credentials(), None).unwrap();
    dialer.connect(ServerId(server), &cluster.address(server).to_string()).await
}

/// The reason, if the call is denied.
async fn ask((calls, answers): &mut Line, call: &OperatorCall) -> Result<Option<String>, LinkError> {
    calls.send(call).await?;
    Ok(match in_time("an answer", answers.receive()).await? {
        OperatorAnswer::Denied(reason) => Some(reason),
        _ => None,
    })
}

/// Each with the least power that may make it, if any may. None changes anything that matters to the others.
fn calls(deputy: &Deputy) -> Vec<(OperatorCall, Option<Power>)> {
    let (nobody, spare) = (DeviceId(7), ServerId(99));
    let (order, devices) = (OperatorCall::Order, |call| OperatorCall::Devices(tour(), call));
    let access = |it| order(Order::Access(it));
    let look = [
        OperatorCall::Health,
        order(Order::Show),
        OperatorCall::Inquiry(Inquiry::Contacts),
        devices(DeviceCall::Roster),
    ];
    let run = [
        order(Order::AddServer(
            ServerId(1),
            ServerInfo { address: "127.0.0.1:1".into(), region: String::new() },
        )),
        order(Order::Drain(spare, None)),
        order(Order::ShutOut(spare)),
        order(Order::ReplaceAfter(Some(Duration::from_secs(600)))),
        access(AccessOrder::Rule(nobody, Ruling::Reinstated(0))),
        access(AccessOrder::Distrust(Default::default())),
        devices(DeviceCall::Revoke(deputy.revoke(nobody, 1 << 21))),
        devices(DeviceCall::Accept(Dot { writer: WriterId([1; 10]), sequence: 1 })),
        devices(DeviceCall::Release(nobody, None)),
        devices(DeviceCall::RemoveRow("nothing".into())),
        devices(DeviceCall::Acknowledge("nothing".into(), None)),
        devices(DeviceCall::AcceptLosses),
        OperatorCall::Upgrade(UpgradeStep::Require(Format::LATEST)),
    ];
    let root = [order(Order::AddScope(north(), Vec::new())), access(AccessOrder::SetRoles(Vec::new()))];
    let mut calls = Vec::from_iter(look.map(|call| (call, Some(Power::Look))));
    calls.push((OperatorCall::Backup(Survey::request()), Some(Power::Backup)));
    calls.extend(run.map(|call| (call, Some(Power::Run))));
    calls.extend(root.map(|call| (call, None)));
    calls
}

#[tokio::test]
async fn a_server_refuses_each_power_to_the_lesser_certificates() {
    let cluster = Cluster::start(3).await;
    for power in [Power::Look, Power::Backup, Power::Run] {
        let deputy = issue(&cluster, power).await;
        for (call, needed) in calls(&deputy) {
            // A server that a busy machine has cut off for a moment hangs up.
            let verdict = in_time("a verdict", async {
                loop {
                    if let Ok(verdict) = ask(&mut dial(&cluster, &deputy, 1).await.unwrap(), &call).await {
                        break verdict;
                    }
                }
            });
            assert_eq!(verdict.await.is_none(), needed.is_some_and(|it| it <= power), "{power}: {call:?}");
        }
    }
}

#[tokio::test]
async fn a_revocation_ends_an_open_connection_and_outlasts_a_reinstatement_and_an_empty_disk() {
    let mut cluster = Cluster::start(3).await;
    let deputy = issue(&cluster, Power::Run).await;
    let mut line = dial(&cluster, &deputy, 1).await.unwrap();
    assert_eq!(ask(&mut line, &OperatorCall::Health).await.unwrap(), None);
    output_of(&mut cluster.command("operator", "revoke run --cluster .")).await;
    assert!(!matches!(ask(&mut line, &OperatorCall::Health).await, Ok(None)));
    cluster.order(&format!("reinstate {}", deputy.terms().id)).await;

    cluster.kill(1).await;
    std::fs::remove_dir_all(cluster.path("data-1")).unwrap();
    cluster.set_linked(&[1], &[2, 3], false);
    cluster.restart(1);
    eventually("it to start", async || cluster.report(1).await.is_some()).await;
    let read = OperatorCall::Inquiry(Inquiry::Contacts);
    assert!(ask(&mut dial(&cluster, &deputy, 1).await.unwrap(), &read).await.is_err());
    cluster.set_linked(&[1], &[2, 3], true);
    eventually("it to know of the revocation", async || {
        let verdict = ask(&mut dial(&cluster, &deputy, 1).await.unwrap(), &read).await;
        verdict.is_ok_and(|reason| reason.expect("a revoked certificate is served").contains("revoked"))
    })
    .await;
}
