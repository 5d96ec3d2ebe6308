# K56: two sites enrolled devices with one tag (partly fixed)

**Found by** the review of known bugs and limits.

**How it showed.** Two copies of a directory gave out one tag, and two sites enrolled both devices, although all servers were in touch. One could then create keys in the other's name.

**Cause.** A seam knows only its own site's tags. [A list in the root was turned down](limits-19-shared-tag.md) because a site must enrol with no uplink. But that rules out only a list that needs agreement.

**Fix.** From format 35 on, a server that is greeted by a device writes `$tag/<tag>/<device>` into the root, unless it is there. That row merges like any other. A server refuses a token whose tag is on record only for another device, and tells it to ask for a new one. Nothing waits for the root, and no device that has greeted a server is turned away.

**Cost.** One small row and one mark in the root for each device, for good, and one lookup for each greeting. Neither was measured.

**What is left.** Twins that each enrol before their server has heard of the other's first greeting, or before the cluster is finalized. `SharedTag` names them.

**Tests.** In `namesakes`, `two_sites_enrol_only_one_device_with_a_tag` failed without the fix. `so_do_two_sites_that_are_out_of_touch` is expected to fail. The two tests that need twins now enrol them during a split.
