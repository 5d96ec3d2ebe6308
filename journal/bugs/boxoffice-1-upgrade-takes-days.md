# boxoffice-1: an upgrade to a listed item takes days away

**Found by** the test pass on the box office.

**How it showed.** A weekend pass was upgraded to an item that is listed for Saturday. The request named no days, and gates then refused the holder on Friday and Sunday. A listing that does not admit took the whole ticket in the same way.

**Cause.** The catalog completed the offer before `check_days` read it, so the listing's word passed for the caller's.

**Fix.** What was said is judged by the offer as it was asked for. What is kept is judged by the completed one, so a listing with all the old days needs no more words.

**Test.** `standings::an_upgrade_to_a_listed_item_takes_no_day_away_unasked`.
