use std::future::pending;

use futures::future::{join, join_all};
use tokio::sync::watch;
use tokio::task::yield_now;

use super::*;
use crate::SaleName;

/// Such as `sell 1 beer beer`, `sell 2 1A` or `sync`. The till has three of every item.
fn subject(words: &str) -> Subject {
    let words = Vec::from_iter(words.split(' ').filter(|word| *word != "?"));
    let name = || format!("north/fri/main/{}", words[1]).parse::<SaleName>().unwrap();
    let needs = words.iter().skip(2).map(|&word| match word {
        "1A" | "1B" => Need::seats(name().site, "arena", [word]),
        item => Need::count(name().site, item, 1),
    });
    match words[0] {
        "sell" => Subject::selling(&name()).taking(needs).urgent(),
        "void" => Subject::voiding(&name()).following_queries(),
        "sql" => Subject::QUERY,
        "takings" => Subject::TAKINGS,
        "sync" => Subject::ALL_BEFORE,
        "commit" => Subject::rows(&[words[1].to_owned()]).following_queries(),
        _ => Subject::sale(&name()).taking(needs),
    }
}

/// Makes some calls at once, of which those that end in `?` ask a server. Returns the order in which they act, with a `|`
/// wherever nothing more can happen until the server answers. A `!` marks a sale that does not become the last.
async fn effects(calls: &str) -> String {
    let (order, effects) = (CallOrder::with_units(|_| 3), RefCell::new(Vec::new()));
    let (answers, calls) = (watch::Sender::new(()), Vec::from_iter(calls.split(", ")));
    let call = async |(index, words): (usize, &&str)| {
        let acting = async {
            if words.ends_with('?') {
                before_acting(answers.subscribe().changed()).await.unwrap();
            }
            let is_passed = words.starts_with("sell") && !note_sale();
            effects.borrow_mut().push(format!("{index}{}", if is_passed { "!" } else { "" }));
        };
        order.run(subject(words), acting).await
    };
    let server = async {
        loop {
            for _ in 0..2 * calls.len() {
                yield_now().await;
            }
            if order.is_idle() {
                return;
            }
            effects.borrow_mut().push("|".into());
            answers.send_replace(());
        }
    };
    join(join_all(calls.iter().enumerate().map(call)), server).await;
    effects.take().join(" ")
}

#[tokio::test]
async fn a_question_holds_up_only_the_calls_about_its_sale() {
    let calls = "refund 1 ?, note 2, sell 3 beer, commit job/1, note 1~aaaaaa1bbbbbb, refund 4";
    assert_eq!(effects(calls).await, "1 2 3 5 | 0 4");
    assert_eq!(effects("refund 1 ?, refund 1 ?, note 1").await, "| 0 | 1 2");
}

#[tokio::test]
async fn calls_keep_their_order_only_for_units_that_may_not_be_enough() {
    let calls =
        "upgrade 1 beer ?, sell 2 beer beer, sell 3 beer cap beer beer, sell 4 cap, sell 5 cap cap cap";
    assert_eq!(effects(calls).await, "1 3 | 0 2! 4");
    assert_eq!(effects("upgrade 1 1A ?, sell 2 1B, sell 3 1A, upgrade 4 arena").await, "1 | 0 2 3");
}

#[tokio::test]
async fn a_call_that_covers_others_follows_them() {
    assert_eq!(effects("refund 1 ?, takings, commit job/1, sell 2").await, "2 | 0 1 3");
    assert_eq!(effects("refund 1 ?, sync, sell 2").await, "2 | 0 1");
    assert_eq!(effects("refund 1 ?, commit catalog/beer, sell 2").await, "| 0 1 2");
}

#[tokio::test]
async fn a_void_finds_the_last_sale_that_it_would_have_found_in_strict_order() {
    assert_eq!(effects("sell 1 ?, void 1 ?, sell 2").await, "| 0 2 | 1");
    assert_eq!(effects("sell 1 ?, sell 2, void 2").await, "1 | 0! 2");
}

#[tokio::test]
async fn calls_that_waited_for_one_start_in_order() {
    assert_eq!(effects("reserve 1 1A ?, note 1, cancel 1, sell 2 1A").await, "| 0 1 2 3");
}

#[tokio::test]
async fn a_call_that_is_dropped_leaves_its_followers_behind_the_call_that_it_followed() {
    let order = CallOrder::with_units(|_| 0);
    let mut first = Box::pin(order.run(subject("refund 1"), before_acting(pending::<()>())));
    let [mut second, mut third] = [(); 2].map(|()| Box::pin(order.run(subject("note 1"), async {})));
    assert!(futures::poll!(&mut first).is_pending());
    assert!(futures::poll!(&mut second).is_pending() && futures::poll!(&mut third).is_pending());
    drop(second);
    assert!(futures::poll!(&mut third).is_pending());
    drop(first);
    third.await;
    assert!(order.is_idle());
}

#[tokio::test]
async fn the_questions_of_all_earlier_calls_share_one_allowance() {
    let (order, asked) = (CallOrder::with_units(|_| 0), Cell::new(0));
    let silent = async || {
        asked.set(asked.get() + 1);
        pending::<()>().await
    };
    for bursts in 1..=2 {
        // The first call's question begins only once all have been made.
        let ask = async || {
            before_acting(yield_now()).await;
            asking_in_turn(ASKING_TIME, silent()).await
        };
        join_all((0..9).map(|_| order.run(Subject::EVERYTHING, ask()))).await;
        assert_eq!(asked.get(), bursts);
    }
}

#[test]
fn a_query_is_followed_by_a_change_and_by_nothing_that_every_sale_follows() {
    let name: crate::SaleName = "north/fri/bar/1".parse().unwrap();
    let follows = |later: Subject| later.follows(&Subject::QUERY, true);
    assert!(
        follows(Subject::sale(&name).following_queries()) && follows(Subject::APP_ROWS.following_queries())
    );
    let passing = [Subject::selling(&name), Subject::QUERY, Subject::EVERYTHING.following_queries()];
    assert!(!passing.into_iter().any(follows));
}

#[tokio::test]
async fn a_sale_takes_the_calls_that_it_follows_past_a_query_and_no_others() {
    assert_eq!(effects("sql ?, void 1, commit a").await, "| 0 1 2");
    assert_eq!(effects("sql ?, void 1, commit a, sell 2").await, "1 3 | 0 2");
    assert_eq!(effects("sql ?, void 1, sql ?, void 1, takings, sell 3").await, "1 3 4 5 | 0 2");
    assert_eq!(effects("sql ?, void 1 ?, sell 1").await, "| 0 1 2");
}
