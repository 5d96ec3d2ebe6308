# field-5, field-6: `erase` succeeded and left somebody, and a search missed other keyboards

**How it showed.** Erasing `O'Keefe` left `O’Keefe`. A search kept Persian and Arabic letters apart. An erasure with `--deleted-archive` succeeded while a till kept the buyer. The shipped roles could erase at any site.

**Cause.** Erasing compared more strictly than searching, and took no match for no person.

**Fix.** Both now allow for spacing, invisible characters, digits, apostrophes and hyphens. Searching also folds look-alike letters, by the skeletons of Unicode's UTS 39. Erasing does not, since [it once took a namesake](sheets-7-erase-folds-too-much.md). It runs the search as well, and fails, naming the sale, if that finds anybody whom it spares. It also fails where only a deleted archive could name the sales. The roles erase at their home alone.

Skeletons are used from Greek to Arabic only. For Latin they make `rn` of `m`.

**Cost.** `name=Ada` fails while there is an Adam, unless the sales are named.

**Tests.** The cases `field-5`, `field-6`, `doors-11` and `leftover-5`.
