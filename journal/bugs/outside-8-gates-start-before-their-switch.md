# outside-8: gates that started before their switch did not meet

**Found by** the test pass on problems that users of other products have reported.

**How it showed.** Two gates with fixed addresses were opened with their links down. 90 s after the links came up they had no neighbours, and both admitted one ticket.

**Cause.** `Interfaces::of` counted an interface with no link, and mDNS did not. So the link's coming up was no change, and nothing was announced.

**Fix.** An interface counts only while it has a link. [Repeated announcements](outside-9-gates-meet-late.md) cover a link that drops between two looks.

**Cost.** None.

**Tests.** The case `outside-8`.
