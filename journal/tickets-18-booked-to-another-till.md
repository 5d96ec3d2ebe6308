# tickets-18: a till booked its sales to another till

**How it showed.** A tampered till wrote its payments under the name `bar`. The site's takings and the export added them to the honest `bar`, whose drawer then looked 500 short, and listed nothing for the thief.

**Cause.** Every reader believed the name in the payment's row, which no server looks at.

**Fix.** A payment's key ends with its writer's tag, which servers do check. The takings, the export of the ledger and the alarm for a line that was ended twice now name the device that is enrolled with that tag (`tickets/src/roster.rs`).
The shipped `supervisor`, `inspector` and `gateway` may read their site's enrolments for that.

The row's own name is still shown to a role that may not read `$device/`, in `audit` and the gateway's stream, and in an export for a payment by a till of another site. The cashier is whatever the till says.

**Cost.** A site's takings and an export of its ledger read its enrolments, about 100 bytes for each device. Three roles can see the names and roles of their site's devices. A running cluster needs `set-roles` again.

**Test.** `takings::a_till_cannot_book_its_sales_to_another`, and `no_device_passes_for_another_on_the_roster`. The alarm's wording has none.

**Still open.** A role without `@home:$device/`, `audit` and the gateway's stream each have an expected failure, `takings::a_forged_name_does_not_fool_…`. The export of another site's tills has none. No fix has been tried.
