# An exit follows its entry, whatever the clocks say

## The problem
A guest came in, and left by an offline handheld whose clock was an hour slow. The exit sorted before the entry, so the guest stayed inside, heard `duplicate`, and raised **second scan**.

## Where a device's clock counts
| use | what the device saw | left to the clock |
| --- | --- | --- |
| the order of scans | A scan follows all that its gate had seen. Now an exit also follows the entry that it ends. | two admissions that did not see each other |
| the order of an account's payments | Now a payment follows the upgrade whose line it ends. | the time that is shown. No sum depends on it: the app names the trading day. |
| the winning write | A write replaces all that it saw. | writes that did not see each other |

## Options
These were reasoned about. Only the last was built.

- **Correct each clock by a server's.** It does nothing for a device of format 33, or one whose clock goes wrong while it is offline. And an offset that is kept on disk becomes the error once somebody sets the clock right.
- **Count entries against exits, in any order.** A guest who was never scanned in, leaves and comes back would then count as outside, and a friend could follow.
- **Move an exit that ends no stay past the next admission, unless that had seen it.** An admission records the exits that its gate had seen: one number for each gate with an exit, and two bytes if there are none.

## An exit that is read twice
The second reading ended no stay, so it moved past the guest's return at an offline entrance. With every clock right, the guest then counted as outside, and a friend could follow unflagged.
Now one gate's second exit of the same places within a minute never moves. That needs the gate's own clock, which a scan loses when it is moved on to follow a later-dated one.

## What it cannot do
An exit that was scanned at two gates, or twice at a slow one that had seen the entry, followed by an entry at a gate that had heard of nothing, looks like two visits. That holder counts as outside, and can get in once more, as anybody can who has an exit scanned and stays.
An admission by an older gate does not say what it saw, so no exit moves past it. Older gates go by the clocks, as before.
A return by an offline entrance whose clock is slow by more than the visit looks exactly like a second person's entry, and is flagged as one.

## The order of scans
A scan comes after all that its gate had seen, whatever clock a forger gave those. Otherwise the gates' clocks decide, and then the ids. An exit that would end no stay comes after the next entry whose gate had not seen it.
One gate's second reading of an exit within a minute is the same exit, and so is another gate's within half an hour. An exit by name also counts for those whom that gate did not see come in.

An entry on an old code is flagged if the clocks put it after the transfer or upgrade, unless the till that made that change had seen the entry. That till asks its server for half a second. The place is inside all the same.
