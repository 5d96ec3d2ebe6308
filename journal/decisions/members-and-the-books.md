# What a `member` may do to the books

## The problem
`seamline up` and two SDK examples gave a till the role `member`, and a cluster from `init` had no narrower role. One unmodified device removed another's received sale. Takings fell from 4,500 to 0, with no alarm.

## Options
These were reasoned about. Only the last was built.

| option | why not |
| --- | --- |
| A flag for `member` tokens | Every documented test kit and script that asks for `member` would stop. Members that exist would stay as they are. |
| Refuse a member's edit of the books | A member of format 33 saves such an edit offline, and its outbox would be stuck behind it. |
| Have the server drop the versions that the edit replaces | Two servers that differ in release would make two groups of one upload, which is a forgery. The app would also be told that an edit was saved which then does nothing. |
| Make `till` the default everywhere, and raise an alarm | Chosen. |

## The choice
`init` and `up` found a cluster with the shipped roles, and a token is a till's unless it names a role.

A server already tells the hosts which of a group's edits are creations, and a host raises `SecondCreation` if one finds a value. An edit by `member` or `operator` is now listed as a creation too,
if its key has a form that some defined role may only `create` under its `{device}` tag. So the store still knows nothing of ticketing, an app's own `order/17` raises nothing, and no format changes.

## What is left
Whoever is given `member` or `operator` by name can still erase a sale. A cluster that defines no such form, as one that 0.1.0 founded may not, has no alarm until it gets the shipped roles.

A member can no longer do so: see [K45](../bugs/K45-member-erased-a-sale.md).
