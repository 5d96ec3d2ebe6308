# device-10: a large `fetch_for_update` showed half a group

**How it showed.** Two counters that every group changed by −1 and +1 added up to 12, with over 256 KiB between them.

**Cause.** Pages from different cuts were joined.

**Fix.** Each page says since which of its server's cuts it has stood unchanged, which the stamps of its rows and tombstones show. If every later page stood so at the first page's cut,
they are that one state. Otherwise the read begins again, and after eight tries it fails with `ReadError::Changing`. One session's reads now go to one host first, since stamps are a host's own.

Seamline's own rows that cannot be watched, such as `$open/`, leave no tombstones, so at first a page could hide that one had been removed. A page that may have such rows now stands only in its own cut.

Reading until two passes agree would have needed no new message, but is not sound: a counter can go down and up again between them.

**Cost.** About 15 bytes in each page, and a new format. A prefix of several pages that is written without pause cannot be read for an update. `fetch` still can, and says how many pages it joined.
So a till that floods one order with notes can keep tills that do not watch it from reading or refunding that order, for as long as it goes on.

**Test.** `a_large_fetch_for_update_has_no_half_group` in `crates/testkit/tests/kit/detached.rs`. `a_page_was_the_same_in_every_cut_in_which_it_says_that_it_stood` in `crates/sync/src/cuts/reads.rs` checks the stamps, with few tombstones.
