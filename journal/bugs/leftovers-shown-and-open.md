# Known issues that got a test, and no fix

Each was listed with no test. Each now has one that is expected to fail. No fix was tried, for lack of time.

| the bug | its test | where it was found |
| --- | --- | --- |
| A `supervisor` or a `gateway` erases the buyer of another site's order. The shipped roles grant that on purpose, so narrowing them takes it from whoever relies on it. They have [since been narrowed](field-5-erase-left-whom-a-search-finds.md). | `leftover-5` | the reading of promise 94 |
| A busy till of 0.1.0 is quarantined after a restore. | `leftover-6` | [sealing keys](../decisions/sealing-keys.md) |
| So is a till whose right was sealed by a start that the restore has lost, if that server is then shut out. | `leftover-7` | the same |
| A device of 0.1.0 that watches an archived list ends no `sync`. | `leftover-8` | the manual |
| A partial backup does not pair with a whole one that the logs no longer reach back to. A split that begins during the whole backup has no test. | `K36` | [a check of the season](../runs/a-check-of-the-season.md) |
| A renewed server's old key signs a badge. | `it_signs_no_badge_that_a_gate_takes` | [generations of keys](../decisions/generations-of-keys.md) |
| An `operator` removes a sale with no archive. It takes only the library's `put_away`. | `an_operator_removes_no_sale_by_posing_as_an_archive` | [K45](K45-member-erased-a-sale.md) |
| In Rust, a slow `fetch` lacks a row that a later one has shown. | `a_slow_fetch_lacks_nothing_that_a_later_one_has_shown` | [fetch-1](fetch-1-overtaken-fetch.md) |
| A cancelled `Device::settle` settles, and returns nothing. | `a_cancelled_settle_gives_its_result_or_settles_nothing` | [clients-4](clients-4-cancelled-settle.md) |
| A site keeps its share if its leader goes just after the hand-back. | `so_does_one_whose_leader_goes_just_after_the_hand_back` | [seam-14](seam-14-new-leader-keeps-the-share.md) |
