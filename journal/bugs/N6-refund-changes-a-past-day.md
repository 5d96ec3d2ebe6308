# N6: a refund changed a day that was cashed up

**Found by.** A model's review of the caveats under default settings.

**How it showed.** A refund on Saturday that named no `day` went into Friday's takings, and Saturday's drawer was short.

**Cause.** The sale's day was the default, whatever the till had done since.

**Fix.** A refund or an upgrade must name its day if the till last traded on another day than the sale's, by a sale or by a payment that named that day. Refusing after *any* other day would also refuse every same-day refund from the second day on. A till whose first act of a day is such a refund cannot know, and still takes the sale's day.

**Test.** `scripts/test-cases N6`.
