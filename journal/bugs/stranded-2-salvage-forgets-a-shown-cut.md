# stranded-2: after a power cut and a salvage, a view went back in time

**How it showed.** In the simulator. A device showed a cut, lost power, and was salvaged with no record lost. It greeted a server that was behind with an earlier cut, and was shown less than it had seen.

**Cause.** Since shown-4, a cut is shown once its record is on disk, and an open applies that record again. A salvage dropped the record, and kept the name of the last cut whose application had been synced.

**Fix.** A salvage takes the name from that record, unless the other is known to include it. It cost nothing.

**Test.** `salvage::but_it_goes_on_from_that_cut`, in the device's scripted tests.
