# reader-2: a give-up's pause leaves out what only a courier had brought to the region

**Open.** No fix has been tried.

**Found by.** A model's test of the changes to parking, twice on real processes. Those runs had restarts of the till, and the [record of offers](strain-1-restart-lengthened-the-pause.md) that we have since taken out. The scene needs neither.

**How it showed.** A till parked its sales. Its region came back on a thin uplink, couriers merged those sales there, a desk refunded one, and the region was lost. After the give-up, another site was shown the refund without its sale. No flag was given.

**Cause.** The pause lasts until each till's `last_offered` is merged. That is what the till has itself sent to a host, and a courier sends more. A region that hears the others without being heard does the same, with no return at all.

**What a fix needs.** Waiting for all that is parked would be safe, but every site would then pause for the whole outage. Otherwise the survivors must know that couriers have begun. So no courier may merge a home's groups until a server of another region holds word of that, and a pause waits for all of a home that has such word.

**Test.** The scene `the_pause_waits_for_parked_groups_that_only_a_courier_had_brought_to_the_region` is expected to fail.
