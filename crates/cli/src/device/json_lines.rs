//! Serving a program: requests start in the order of their lines, and are answered as they finish.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use seamline_api::dialogue::Dialogue;
use seamline_api::numbers::{id_of, parse_request};
use seamline_api::request::Request;
use serde_json::Value;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::stdio::Input;

const UNDER_WAY_MAX: usize = 4096;
/// How long unanswered requests get once the input has ended, so that `echo … | seamline device` works.
const LAST_ANSWERS_TIME: Duration = Duration::from_secs(5);

pub async fn serve(dialogue: &Rc<Dialogue>, mut input: Input) -> io::Result<()> {
    let mut under_way = JoinSet::new();
    while let Some(line) = input.line().await? {
        if line.as_ref().is_ok_and(|line| line.trim().is_empty()) {
            continue;
        }
        let (id, request) = match line.map(|line| (parse_request(&line), line)) {
            Ok((Ok(mut object), _)) => {
                (object.remove("id").unwrap_or_default(), Request::from_object(object))
            }
            Ok((Err(failure), line)) => (id_of(&line), Err(failure)),
            Err(failure) => (Value::Null, Err(failure)),
        };
        under_way.spawn_local(Rc::clone(dialogue).answer(id, request));
        while under_way.try_join_next().is_some() {}
        if under_way.len() >= UNDER_WAY_MAX {
            under_way.join_next().await;
        }
    }
    timeout(LAST_ANSWERS_TIME, under_way.join_all()).await.ok();
    Ok(())
}

pub fn format(value: &Value, bytes: &mut Vec<u8>) {
    serde_json::to_writer(&mut *bytes, value).expect("a JSON value can be written to memory");
    bytes.push(b'\n');
}
