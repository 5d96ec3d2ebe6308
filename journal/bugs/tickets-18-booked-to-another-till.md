# tickets-18: a till booked its sales to another till

**How it showed.** A tampered till wrote its payments under the name `bar`. The site's takings and the export added them to the honest `bar`, whose drawer then looked 500 short, and listed nothing for the thief.

**Cause.** Every reader believed the name in the payment's row, which no server looks at.

The first fix looked the writer's tag up in the site's enrolments. That left `audit`, the gateway's stream, roles that may not read `$device/`, and payments by other sites' tills.

**Fix.** A payment now begins with a [byline](../../crates/core/src/byline.rs): a mark made from its group's dot, then its till's name and home. The server that takes the group puts a false one right, from the device's certificate.
Every reader gets the name from one function, which believes only a byline. A payment without one, such as a copy of another till's, is booked to `~TAG`, and one whose till claims another home to `NAME~TAG`.
The takings, the export and the alarms still turn such a tag into a name where they can read the enrolments. The cashier is whatever the till says.

**Cost.** About 15 bytes more for each payment, whose encoding has changed. A server compares the first eight bytes of every value that it takes.

**Test.** In `takings::`: `a_till_cannot_book_its_sales_to_another`, the four `a_forged_name_does_not_fool_…` and `a_copy_of_another_tills_payment_is_not_booked_to_that_till`. And `a_byline_names_its_writer_or_nobody`.
