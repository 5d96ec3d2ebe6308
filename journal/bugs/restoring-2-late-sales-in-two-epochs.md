# restoring-2: late sales that two epochs had booked cancelled each other

**How it showed.** By reading, and then in a test. A restored keeper is forced during a partition, and each side books a late sale from one grant. After the healing neither counted as sold, so a release could sell them twice.

**Cause.** The audit kept only the units that were out in both versions of a loan. That is right for a loan that only shrinks, but one from before a restore grows with each late sale.

**Fix.** It keeps all that either version was granted, less all that either has had back. A restore takes the units that it freezes out of a loan's grant, so that they do not look returned.
And such a loan is kept when it is empty, since its right is never retired, and nothing else would tell the other epoch of the refund.

At first that missed the grants of sites, whose loans a restore moves to the root under another prefix. The audit read only the forced epoch's version of those, so a late sale that the old voters had booked stayed frozen.
They are now merged like any other.

**Cost.** One small row for each wholly refunded grant from before a restore.

**Test.** `forced_tests::late_sales_and_their_refunds_stand_whichever_epoch_of_a_restored_keeper_took_them` and `so_do_those_of_a_sites_grant`, in `escrow`.
