# A new item passes over silent scopes by a detour

## The problem

A quarter of the items that were created while one of four regions was down went to its stock scope, and could not be sold. [Passing over that scope](one-silent-region.md#new-items) had been undone, since the two sides of a forced root then gave one item two keepers.

The other half of that change had stayed: a silent site was dealt none of a new item. It had the same flaw. Each side dealt the same units to the sites that it heard, and the case `two-deals` sold 1,400 of 1,000 shirts, with all servers in touch again.

## Options

| option | result |
| --- | --- |
| The merge of a force notices two listings, and freezes the item | Both keepers, every slice and every router's cache must notice. One keeper's sales are in no book of the other, so nobody could tell what to release. |
| The root keeps such an item itself | The other side of a force may still list it. That is two books again. |
| An agreed list of the scopes that take no new items | A forced epoch that finds a change half agreed cannot know which list the old one goes by. |
| Pass over only while most members are heard | The old voters may be cut off just after they have created the item. The fail point `item-outruns-its-detour` is this. |
| Say where the item will go, and create it once most members know | Chosen. |

## The choice

[A detour](../../crates/escrow/src/detours.rs) is one row for each item that departs from the usual keeper or sites. It lasts from one decision until the item's listing replaces it. A creation with no scope silent writes none, and waits for nothing. With one silent, it waits for two or three ticks.

## What is left

- A root that has ever been forced makes no detours while two members are silent, since those may be its old voters. Nor does one that hears only half of the members, or is at format 35. Their items can still go to a silent scope.
- A force has a detour because its cut has had five seconds to get all that its majority holds, as it has for any decision. No step checks that.
- Two sides whose topologies differ in their stock scopes or sites disagree. With a new stock scope 1,504 of 1,000 units were sold, and with a new site 1,165: see the case `new-scope-new-deal`. So a forced root refuses `add-scope` whenever it makes no detours for fear of its old voters. [Removing those](../bugs/replaced-rivals.md) ends the refusal only once they are shut out.
- If every stock scope is silent, the root keeps the item for good, and its claims cross the backbone.
