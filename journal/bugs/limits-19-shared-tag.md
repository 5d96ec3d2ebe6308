# limits-19: two devices can share the tag that makes a key their own

**How it showed.** By arithmetic: in a fleet of 18,000, some two devices share a tag with a chance of 0.3%. If one of them is tampered with, it can create keys in the other's name, and the audit may name the wrong one.

**Cause.** A tag is six characters of a random id, and a token was made with no list of the others.

**Fix.** The cluster's directory keeps that list, in the file `tags`. Every command that makes a token draws an id again until its tag is new, under a lock, and syncs the list before it shows the token. A restore copies the list.
Tags, keys and codes are as they were.

**What is left.** Two copies of a directory know nothing of each other's tokens, and neither does a copy that is put back. Ids are still random for that reason: with a counter, two copies would be sure to collide.

A longer tag would end that, but is in every key of every sale, in each ticket's code, and in every tool that reads them. To refuse the second enrolment would take a list in the root,
so a site with no uplink could enrol nobody, and a restore would lose part of that list too. Neither was built.

No other way of drawing ids helps. Two copies that are alike and out of touch draw their next tags with the same chances. So each pair is equal with a chance of at least one in 62⁶, which is what uniform draws give.
Consecutive tags from a random start, for each command, would make *any* collision rarer, but then whole runs collide. The expected number of pairs is the same, and so is the chance that a given tampered device has a twin: one in three million,
in a fleet of 18,000. That would only have made the test pass, and was not built.

**Cost.** `token`, `import`, and an `export` that is given no token must be able to write in the directory, and sync one file. It grows by 7 bytes for each token.

**Tests.** `no_two_devices_share_a_tag`, in `crates/operator/src/tags.rs`, draws 1,200,000 ids from four threads. It replaces a test of that name which asserted that two chosen ids have different tags, which no tag of six characters can promise.
`identity::a_directory_lists_the_tags_that_it_has_given_out_and_so_does_a_restored_one`, on processes. `no_two_devices_share_a_tag_although_two_copies_of_a_directory_make_them` is expected to fail.

**Ending.** Two enrolled devices with one tag raise the alarm `SharedTag`, which names both, until one is revoked. Tags stay at six characters. A device of format 33 may enrol with any token and connect for ever, and writes six.
So servers must always take a key that ends in the short tag, and a tampered twin would simply write those. `namesakes::two_devices_with_one_tag_raise_an_alarm_until_one_is_revoked` replaces the expected failure, which asked that two independent draws never meet.

## Honest twins

**What they could do.** Two honest devices with one tag were enrolled at one site, on processes. No sale was lost or overwritten, since a stamp also has 35 bits of its run. But both gave wrong answers.
A gate that reused its twin's scan id answered `admitted` for a ticket that was already inside, and saved no scan. A till that reused its twin's sale id was told that its own sale stood `confirmed`.

**Fix.** A site's seam refuses to enrol a device whose tag another of its devices has, as it refuses a used token. That takes no list in the root, so a site with no uplink still enrols. The leader reads the site's enrolments once.
It covers devices of format 33 too, which a change to tills and gates would not.

That is enough, because every use of a tag as "mine" is within one home: a sale's name begins with its till's home, a gate admits by its home's list, and takings are by site.
The one exception was the audit, which looked for a line's right in the first twin's home once the loan was gone. It now goes by the right's holder.

**What remains.** Twins of two sites, which `SharedTag` names. A tampered one can create keys in the other's name where its role may write. Two sites that are out of touch cannot prevent that, since neither can know the other's tags.
Twins of one site can also exist if they enrolled with 0.1.0, or if a restore or a force lost the first one's enrolment before the second enrolled.

**Tests.** In `namesakes::`, `a_site_enrols_only_one_device_with_a_tag` and `twins_of_two_sites_keep_their_sales_and_neither_is_blamed`.
