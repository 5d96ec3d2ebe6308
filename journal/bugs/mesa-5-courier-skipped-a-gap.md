# mesa-5: a parked refund was merged before its parked sale

**Found by** a model's test of the core.

**How it showed.** A far host lost its disk while the only other server with a parked sale was down. The desk went on parking, and refunded that sale. The region came back, and showed the refund alone.

**Cause.** The courier took a gap before a parked group for lost history, on its own cut's word.

**Fix.** It skips a gap only once a census that began later has heard every log.

**Left.** A gap between two runs of one device cannot be seen, if the second begins a new session at the emptied far host.

**Test.** The case `mesa-5`, and the fail point `courier-skips-without-a-census`.
