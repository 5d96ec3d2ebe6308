//! Seeds that show an open bug: in a famine, a till's pending sales can wait for each other's units.

/// A seed names another run once any timing changes. If both pass without a fix, the bug needs a scene.
#[test]
#[should_panic(expected = "gets nothing done in a famine")]
fn pending_sales_that_share_a_late_grant_are_settled() {
    for seed in [920_903_579, 920_903_913] {
        if let Some(violation) = seamline_sim::run(seed).violation {
            panic!("{violation:?}");
        }
    }
}
