//! Signed codes: what is printed on a ticket, so that a gate can admit its holder without having heard of the sale.
//!
//! A code is for one person. It says all that a gate needs, and is signed by the till under the cluster's authority. It
//! is in capitals and digits, which a QR code packs most tightly, and is about 670 characters long.
//!
//! A signature says who made a code, not that the sale is real: a dishonest till can sign what it never sold. So the gate
//! checks the till's role, prefers its list wherever that has the line, and records whose word it took where it does not.

use data_encoding::BASE32_NOPAD;
use seamline_core::{Permit, Scope, Topology};
use seamline_device::{Bar, Device, Signatory, Unproven};
use serde::{Deserialize, Serialize};

use crate::books::{Book, row};
use crate::reprints::is_reprint;
use crate::{Error, GateList, Line, Name, Purchase, SaleName, scanners};

const PREFIX: &str = "SL1:";
const PURPOSE: &str = "ticket";
/// More than a code has with the most days, and every name at its longest.
const CODE_CHARACTERS_MAX: usize = 8192;
/// Bounds the work and the size of one answer.
pub(crate) const CODES_MAX: u64 = 5000;

/// One person's ticket.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Code {
    /// What to print, as a QR code.
    pub text: String,
    /// What it says.
    pub pass: Pass,
}

/// What a code admits to. The signature covers all of it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// The sale.
    pub sale: SaleName,
    /// Its line.
    pub line: Name,
    /// The holder's place in the sale.
    pub place: u64,
    /// The scope that owns the item.
    pub scope: Scope,
    /// The item.
    pub item: String,
    /// For a seat, its label.
    pub seat: Option<String>,
    /// The site that it admits to.
    pub site: Scope,
    /// The days on which it does.
    pub days: Vec<Name>,
}

/// Why a gate does not take a code for a ticket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each message is its variant's documentation")]
pub enum BadCode {
    #[error("this is not a ticket's code")]
    Unreadable,
    #[error("the code is not as its till signed it")]
    Altered,
    #[error("the code was not signed by a till of this cluster")]
    Foreign,
    #[error("the ticket is for another site")]
    WrongSite,
    #[error("the ticket is for another day")]
    WrongDay,
    #[error("the device that signed the code may not sell this")]
    Forbidden,
    #[error("the till that signed the code is revoked: look the order up, and print it again if it is there")]
    Revoked,
    #[error("the sale is on the list, and has no such ticket")]
    NotSold,
}

/// A code whose signature is good.
pub(crate) struct Verified {
    pub pass: Pass,
    pub signer: Signatory,
    /// Whether the gate may take the signer's word for a line that is not on its list.
    pub trust: Result<(), BadCode>,
    /// Whether a revoked device signed it for another's sale. It then counts only if it is [recorded](crate::reprints).
    pub is_revoked_reprint: bool,
}

/// A code for each valid place of the lines that admit. The caller knows that they are confirmed and saved.
///
/// It fails if a gate that lacks the sale would not take this device's word.
pub(crate) fn sign(
    device: &Device,
    sale: &SaleName,
    gate: &GateList,
    lines: &[Line<Purchase>],
) -> Result<Vec<Code>, Error> {
    let lines = lines.iter().filter(|line| line.detail.admits);
    let lines: Vec<_> = lines.map(|line| line.part(&line.valid_places())).collect();
    if lines.iter().map(|line| line.places.len()).fold(0, u64::saturating_add) > CODES_MAX {
        return Err(Error::TooManyCodes);
    }
    let mut codes = Vec::new();
    check_signer(device, sale, gate, &lines)?;
    for pass in lines.iter().flat_map(|line| passes(sale, gate, line)) {
        let text = format!("{PREFIX}{}", BASE32_NOPAD.encode(&device.sign(PURPOSE, &row::encode(&pass))));
        codes.push(Code { text, pass });
    }
    Ok(codes)
}

fn passes(sale: &SaleName, gate: &GateList, line: &Line<Purchase>) -> impl Iterator<Item = Pass> {
    let mut seats = line.detail.seats().into_iter();
    line.places.iter().map_while(move |place| {
        let (scope, item) = line.detail.item()?;
        Some(Pass {
            sale: sale.clone(),
            line: line.id.clone(),
            place,
            scope,
            item: item.to_owned(),
            seat: seats.next(),
            site: gate.site,
            days: line.detail.days_at(gate).to_vec(),
        })
    })
}

/// Judges this device as a gate would judge its codes for some lines.
pub(crate) fn check_signer(
    device: &Device,
    sale: &SaleName,
    gate: &GateList,
    lines: &[Line<Purchase>],
) -> Result<(), Error> {
    if lines.is_empty() {
        return Ok(());
    }
    let barred = |bar| Error::from(seamline_device::Error::Barred(bar));
    let (signer, _) =
        device.verify(PURPOSE, &device.sign(PURPOSE, &[])).map_err(|_| barred(Bar::Unproven))?;
    let topology = device.peek_topology()?;
    for pass in lines.iter().filter_map(|line| passes(sale, gate, line).next()) {
        for day in &pass.days {
            match judge_signer(&topology, &GateList { site: pass.site, day: day.clone() }, &pass, signer) {
                Ok(Ok(())) => {}
                Ok(Err(BadCode::Revoked)) | Err(BadCode::Revoked) => return Err(barred(Bar::Revoked)),
                _ => return Err(Error::MayNotSell(pass.scope, pass.item)),
            }
        }
    }
    Ok(())
}

/// Checks all that can be told of a code without the list.
pub(crate) fn verify(
    device: &Device,
    topology: &Topology,
    list: &GateList,
    text: &str,
) -> Result<Verified, BadCode> {
    let (signer, pass) = read(device, topology, text)?;
    if pass.site != list.site {
        return Err(BadCode::WrongSite);
    }
    if !pass.days.contains(&list.day) {
        return Err(BadCode::WrongDay);
    }
    let trust = judge_signer(topology, list, &pass, signer)?;
    let is_revoked_reprint =
        topology.revoked.contains(&signer.device) && is_reprint(&pass.sale, &pass.line, signer.device);
    Ok(Verified { pass, signer, trust, is_revoked_reprint })
}

/// The sale that a genuine code is of, whether or not any gate would take it.
pub fn sale_of_code(device: &Device, text: &str) -> Option<SaleName> {
    Some(read(device, &device.peek_topology().ok()?, text).ok()?.1.sale)
}

/// The first reading of a scanner's text that has a true signature, or else what is wrong with the plainest.
fn read(device: &Device, topology: &Topology, text: &str) -> Result<(Signatory, Pass), BadCode> {
    if text.chars().nth(CODE_CHARACTERS_MAX).is_some() {
        return Err(BadCode::Unreadable);
    }
    let mut outcomes = scanners::readings(text, PREFIX).map(|encoded| {
        let signed = BASE32_NOPAD.decode(encoded.as_bytes()).map_err(|_| BadCode::Unreadable)?;
        let (signer, statement) = device.verify_in(topology, PURPOSE, &signed)?;
        let pass = row::decode::<Pass>(statement).ok().filter(|pass| pass.sale.id.is_stamped());
        Ok((signer, pass.filter(|pass| pass.place < u64::MAX).ok_or(BadCode::Unreadable)?))
    });
    let plainest = outcomes.next().ok_or(BadCode::Unreadable)?;
    plainest.or_else(|error| outcomes.find_map(Result::ok).ok_or(error))
}

/// Fails if none of the signer's codes count. Otherwise returns [`Verified::trust`].
fn judge_signer(
    topology: &Topology,
    list: &GateList,
    pass: &Pass,
    signer: Signatory,
) -> Result<Result<(), BadCode>, BadCode> {
    if !signer.is_believed(&topology.distrust) {
        return Err(BadCode::Revoked);
    }
    let identity = signer.identity();
    // As at a server, any edition of the role that the till can have known will do. This gate may not know the latest.
    let editions = topology.roles.editions_since(signer.role, signer.edition);
    let permits =
        editions.iter().map(|permissions| Permit { identity: &identity, root: topology.root, permissions });
    // A till may print another's sale again, so the question is whether it could put one of its own on this list.
    let own_entry = Book::Gate(list).entry_by(&pass.sale, signer.device);
    let sellers: Vec<_> =
        permits.filter(|permit| permit.check_group(std::slice::from_ref(&own_entry)).is_ok()).collect();
    // The badge may prove that the role was made or changed after all that the gate has heard.
    let is_role_new = signer.edition >= topology.next_edition();
    if sellers.is_empty() && !is_role_new {
        return Err(BadCode::Forbidden);
    }
    if topology.revoked.contains(&signer.device) {
        // What it sold itself stays valid once it is on the list, since a confirmed sale is never revoked.
        return Ok(Err(BadCode::Revoked));
    }
    // Gates go by an item's name. So another site's till gains nothing by this, since it could name its own site's item.
    let own_scope = (pass.sale.site != signer.home).then_some(signer.home);
    let scopes = || [pass.scope].into_iter().chain(own_scope);
    let may_sell =
        is_role_new || sellers.iter().any(|permit| scopes().any(|it| permit.may_sell(it, &pass.item)));
    Ok(if may_sell { Ok(()) } else { Err(BadCode::Forbidden) })
}

impl From<Unproven> for BadCode {
    fn from(unproven: Unproven) -> Self {
        match unproven {
            Unproven::Unreadable => Self::Unreadable,
            Unproven::Altered => Self::Altered,
            Unproven::Foreign => Self::Foreign,
        }
    }
}
