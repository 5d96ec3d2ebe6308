# screen-4: a till asked for a charge although its reservation was over

**Who found it.** A model's walk through the screens in Chromium, as a new user.

**How it showed.** After a reload the screen still said "Set aside until…". Another till sold the seat, and Approved left a charged customer with no ticket.

**Cause.** The screen drew the saved reservation. In a browser a reservation ends with its run.

**Fix.** The screen asks the device for its reservations each time that it is read. If this one is gone, it says not to charge the card. Approved stays, for a card that was charged before the reload.

**Test.** "after a reload a till says not to charge…", in `examples/festival/test/warnings.test.ts`. Two older tests expected "Charge" after a reload, and now expect the warning.
