# voters-1: under extreme slowness, pending sales of the last units can take over three minutes to settle (open)

**How it showed.** Two simulated seeds of some 7,500 broke "work goes on". The second was 1047500155 at `97ff130`, with syncs of up to 2.8 s: a till heard `unavailable` for two minutes, and had six sales pending.
The first, 1047400283, was on a build made while [forcing-2](forcing-2-replaced-proposal.md) was being fixed. Every sync took up to 2.9 s, and every process paused for up to 0.9 s.
A till had several pending sales of an item that was nearly sold out. It heard `none_now` and `unavailable` for over two minutes, while its sales were settled one by one. One was left when the 180 s were over.
The seam kept its leader, and nothing was lost or sold twice.

**Cause.** Not diagnosed. It resembles [seeds-3](seeds-3-slow-grants.md). The fix of forcing-2 can add a sync to each decision, which may have tipped it over the limit.

**No fix has been tried, and no test shows it.** The seed names another run once any timing changes, and we have no scene for it yet.
