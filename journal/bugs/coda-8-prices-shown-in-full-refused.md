# coda-8: `import` refused prices that were shown in full, and took some that were shown as another fraction

**Found by** the test pass over the latest fixes of doubts, listings, gateways and the console.

**How it showed.** 12.5 was "shown rounded" under `[<1000]0.00;#,##0` in xlsx, and with the Arabic decimal mark in ods. 12.4 was imported although its cell showed `12 1/2`.

**Cause.** The fix of second-5 judged a format with conditions by its worst section. That of second-4 knew only the point and the comma. Any fraction passed for exact.

**Fix.** A number is judged by the sections that its value can reach. The Arabic marks count. A fraction must equal the number: by the format's denominators in xlsx and xls, and by the cell's text in ods.

**Cost.** Where a condition is not met and two sections without one follow, both must show the number.

**Tests.** The cases `coda-8`, `a_number_goes_by_the_section_whose_condition_it_meets` and `a_fraction_shows_only_the_number_that_it_equals`.
