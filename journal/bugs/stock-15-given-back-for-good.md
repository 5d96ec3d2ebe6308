# stock-15: what a site gave back, its tills could never hold again

**How it showed.** After one large order elsewhere was refunded, a site's tills got 238 units where they had got 562, with all 1,000 free. Each round left fewer, down to none.

**Cause.** No unit may be dealt to a site twice, since safety rests on two sets that only grow. A claim that the site refuses goes on to the owner, but a top-up did not.

**Fix.** A top-up that the site has nothing for goes on to the owner too. The owner lends to that till as to one of its own, if there is plenty or if most of what is free cannot be dealt to that site.
Otherwise it refuses, or a till would get two shares of a scarce item. It also refuses at an item's very end. The sets and their argument are untouched.

**Cost.** One message to the owner and back for each refused top-up, with no decision unless it is granted. A refusal comes that much later, or after 5 s if the owner is cut off.

**Test.** The scene `a_till_is_stocked_with_units_that_its_site_has_given_back`, with the fail point `top-up-ends-at-the-site`. For scarce stock, `a_scarce_item_that_its_site_gave_back_is_lent_to_that_sites_tills_by_its_own_seam` and `a_till_gets_no_second_share_of_a_scarce_item_that_can_be_dealt_to_its_site`, in `escrow/src/slice_tests/at_rest.rs`.
