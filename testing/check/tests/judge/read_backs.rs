//! A device reads one order or one ticket, just after it has changed it.

use seamline_check::Rule::ReadYourWrites;
use serde_json::json;

use crate::festival::*;

#[test]
fn a_till_lacks_its_own_note_on_an_order_that_it_watches() {
    for (notes, broken) in [(json!({"n": "wheelchair"}), &[][..]), (json!({}), &[ReadYourWrites])] {
        let order = with(parts(SHIRTS, &[shirts(0, 2)])["order"].take(), "notes", notes);
        let mut story = clean();
        story.before("till shows note");
        story.ask("read back", TILL, json!({"op": "order", "sale": SHIRTS}), json!({"order": order}));
        if broken.is_empty() {
            story.assert_passes()
        } else {
            story.assert_breaks(broken)
        };
    }
}

#[test]
fn a_till_does_not_find_its_own_sale() {
    let mut story = clean();
    story.before("till shows sales").send("read back", TILL, json!({"op": "order", "sale": SEAT}));
    story.event("read back", TILL, json!({"id": "read back", "error": {"code": "not_found"}}));
    story.assert_breaks(&[ReadYourWrites]);
}

#[test]
fn a_gate_lacks_its_own_scan() {
    let ticket = parts(SHIRTS, &[shirts(0, 2)])["gate"].take();
    let mut story = clean();
    story.before("scan b?");
    story.ask("read back", GATE, json!({"op": "ticket", "sale": SHIRTS}), json!({"ticket": ticket}));
    story.assert_breaks(&[ReadYourWrites]);
}
