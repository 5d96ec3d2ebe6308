# uncovered-9: a host whose clock was behind expired the devices that it served

**How it showed.** With a short certificate life, every device that such a host had renewed had to be reinstated once the clock was right.

**Cause.** A renewal is due by the monotonic clock, and was dated by the wall clock.

**Fix.** A renewal is never dated before the certificate that it replaces.

**Cost.** None. Such a host renews nothing, so a device that uses no other for a certificate's whole life still expires.

**Test.** `a_clock_that_is_behind_makes_no_certificate_older`, in [the link's tests](../../crates/link/src/tests.rs).

**A first certificate** still had the server's date, so a host with a flat battery made devices that had expired once its clock was right. A token has no date but its expiry, so the certificate is now dated no earlier than 30 days before that. A token that lasts longer postdates its certificate, but never beyond what enrolling late would give. The case `weekend-3` has that.
