# K93: baskets and pending sales that are refused although there is stock (partly fixed)

**Found by** the review of known bugs.

## More than twelve parties

**How it showed.** Thirteen parties of different sizes were an error, even in an empty row with room for all.

**Cause.** Since [trade-1](trade-1-lines-in-each-others-way.md), a till rejected every basket whose ways to sit could not all be tried, so that `none_now` would always be true. But only a refusal needs the whole search.

**Fix.** Such a basket is claimed, and is sold if the first way fits: the largest party first, each in the first run with room. If one of those parties is refused for any reason, the caller gets the same error as before. Nothing new is stored or sent.

**Cost.** The error can now take as long as a claim.

**Still open.** A basket that fits only in another way, and any such basket that would be left pending. A bounded search for the first failed under trade-1, and nothing new was tried.

**Tests.** The case `K93-parties`. `K93-tight` is expected to fail, in both of those ways.

## A party at a till that holds over 10,000 seats (open)

A claim names no more of its till's seats than that, so the party can hear `holds_too_many`. Only a force makes so large a map.
Not tried, for lack of time. The till could name its seats in several claims, a whole number of rows in each.

**Test.** `a_party_is_seated_although_its_till_holds_more_seats_than_a_claim_can_name`, in the device's scripted tests, is expected to fail.

## A pending sale is declined for units on a silent till (open)

The seam's recall times out, and its `none_now` declines the sale for good, although the other till then returns with the units unsold.
Not tried, for lack of time. The seam could put the sale off, as it does for a silent site. But a lost till never answers, so that needs a rule for when to stop waiting, and the guide says today that such a sale is declined.

**Test.** The case `K93-silent` is expected to fail.
