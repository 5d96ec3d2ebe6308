//! A seal counts only if a server that is not shut out has signed it. Here server 3 is the one that is.

use seamline_core::rights::{Seal, SealedRight, SealedRoot};
use seamline_core::{Edit, Issuer, ServerId};
use seamline_link::Authority;
use serde_json::json;

use super::{CUPS, made_up, sale_of, upload_late};
use crate::harness::*;
use crate::removed_servers::identity_of;
use crate::revocation::until_quarantined;
use crate::stolen_servers::until_known;

fn with_changed_seal(mut edits: Vec<Edit>, change: impl Fn(&SealedRight, Seal) -> Seal) -> Vec<Edit> {
    let mut right = SealedRight::take_from(&mut edits).remove(0);
    right.seal = right.seal.take().map(|seal| change(&right, seal));
    edits.push(right.edit(north()));
    edits
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_key_of_a_server_that_is_shut_out_makes_up_no_sale() {
    let mut cluster = Cluster::start_with(4, SHIPPED_ROLES).await;
    let mut office = Staff::open_shop(&cluster, "office", north()).await;
    let cups = json!({ "op": "create_items", "items": [{ "item": "cup", "count": CUPS }] });
    office.until(cups, json!({})).await;
    cluster.kill(3).await;
    cluster.order("replace 3").await;
    cluster.order("shut-out 3").await;
    until_known(&cluster, &[1, 2, 4]).await;
    let (stolen, member) = (identity_of(&cluster, 3), identity_of(&cluster, 2));
    let Issuer { incarnation, .. } = member.issuer();
    let stranger = Authority::generate().server_identity(ServerId(2), incarnation);

    for trick in ["own name", "a member's name", "no signature", "another authority"] {
        let thief = RawDevice::join_as(&cluster, north(), "till").await;
        let sale = vec![sale_of(&made_up(&thief, "cup", 1), 0..CUPS, &[])];
        let sale = thief.with_seals_of(if trick == "another authority" { &stranger } else { &stolen }, sale);
        let sale = with_changed_seal(sale, |right, seal| match trick {
            "a member's name" => Seal { issuer: member.issuer(), ..seal },
            "no signature" => {
                Seal { issuer: member.issuer(), root: SealedRoot::Unsigned(right.root(thief.id)), ..seal }
            }
            _ => seal,
        });
        upload_late(&cluster, &thief, 1, vec![sale]).await.unwrap();
        until_quarantined(&cluster, &thief.id.to_string(), 1).await;
    }

    let honest = RawDevice::join_as(&cluster, north(), "till").await;
    let sale = vec![sale_of(&made_up(&honest, "cup", 2), 0..CUPS / 2, &[])];
    upload_late(&cluster, &honest, 1, vec![honest.with_seals_of(&member, sale)]).await.unwrap();
    office.until_stock("north", "cup", json!({ "sold": CUPS / 2 })).await;
}
