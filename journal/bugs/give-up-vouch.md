# give-up-vouch: a true vouch was refused for ten minutes after a lost region's till had called

**Cause.** A vouch is refused if a device has lately waited for a cut that no server has, since a disk must then have gone back. A cut that was lost with its region counted too.

**Fix.** Cuts of a region that was given up are left out, as they already were for a doubt.

**Test.** The case `give-up-vouch`.
