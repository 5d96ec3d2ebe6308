//! A gate takes every code that a till handed out, and no other.

use crate::Rule;
use crate::findings::{Findings, Subject, because};
use crate::history::{History, Reading, Showing};

/// The other reasons are true of some genuine codes.
const FORGERIES: [&str; 5] = ["unreadable", "altered", "foreign", "forbidden", "not_sold"];

pub fn judge(history: &History, findings: &mut Findings) {
    for &Reading { device, told, content: Showing { code, refusal }, .. } in &history.showings {
        let refusal = refusal.map(|reason| history.names.text(reason));
        let said = (told, format!("device {} said {}", device.0, refusal.unwrap_or("that it is a ticket")));
        match history.codes.get(&code) {
            Some(&signed) => {
                let is_taken = refusal.is_none_or(|reason| !FORGERIES.contains(&reason));
                findings.require(Rule::NeverRefused, is_taken, Subject::Read(told), || {
                    because(
                        "a genuine code was taken for a forgery",
                        [(signed, "a till signed it".to_owned()), said],
                    )
                });
            }
            None => findings.require(Rule::NothingInvented, refusal.is_some(), Subject::Read(told), || {
                because("a gate took a code that no till handed out", [said])
            }),
        }
    }
}
