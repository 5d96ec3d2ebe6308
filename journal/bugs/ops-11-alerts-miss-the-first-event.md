# ops-11: nine alerts missed an event that came before the first scrape

**Cause.** A counter begins again with its server, and `increase` is 0 for a series that begins at 1. So `DoubleSpend` could be silent just after a restore, when it is likeliest.

**Fix.** Each such rule also fires if its counter is above 0 and had no sample a window earlier.

**Test.** `every_alert_on_a_rising_counter_also_fires_for_an_event_before_the_first_scrape`, which reads the rules and needs no Prometheus.
