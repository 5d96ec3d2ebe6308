//! What the lab must leave out of its requests, so that one lab can drive an older build and a newer one.
//!
//! An unknown field is an error to a device. Each is asked what it knows when it first starts, before it has any work.

use serde_json::{Value, json};

use crate::device::output::Failure;

/// The field by which a line says that it lets its holder in. In builds without it, every line does.
const ADMITS: &str = "admits";

#[derive(Default)]
pub(super) struct Dialect {
    knows_admits: Option<bool>,
}

impl Dialect {
    /// A request that no build can carry out, since it names no sale, but that they fault for different reasons.
    pub fn question(&self) -> Option<Value> {
        let line = json!({"item": "any", "price": 0, ADMITS: true});
        self.knows_admits.is_none().then(|| json!({"op": "sell", "lines": [line]}))
    }

    pub fn learn(&mut self, failure: &Failure) {
        self.knows_admits = Some(!failure.message.contains(&format!("unknown field `{ADMITS}`")));
    }

    pub fn translate(&self, request: &mut Value) {
        if self.knows_admits == Some(false) {
            let leave_out = |line: &mut Value| drop(line.as_object_mut().map(|line| line.remove(ADMITS)));
            request.get_mut("lines").and_then(Value::as_array_mut).into_iter().flatten().for_each(leave_out);
            request.get_mut("to").into_iter().for_each(leave_out);
        }
    }
}
