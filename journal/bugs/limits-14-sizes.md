# limits-14: large edits are refused, and crowded values are hidden (open)

Any system has some bounds, since a handheld must show a group whole. These are far below what a handheld could hold, so they are choices. Each fails with an error or is marked, and none loses a saved edit.

| how it shows | cause | what a fix needs | expected to fail |
| --- | --- | --- | --- |
| A value over 128 KiB, or a group over 512 KiB or 1,024 edits, is refused, though no stock is involved. | A group travels in one frame, and is merged in one turn. | Groups that travel and are stored in parts. | `an_edit_of_a_megabyte_is_not_refused`, in the kit's tests |
| Past 19,456 concurrent writes to a key, or 3 MiB of their values, the rest are counted and cannot be read. | A row travels in one frame: [cuts-4](cuts-4-hidden-versions.md). | A read that pages through one row. | `crowded_rows::every_concurrent_value_can_be_read`, there too |

A device also did not [open on a full disk](limits-14-open-on-a-full-disk.md), which is fixed but for one rare case.

Neither of those was built. Raising the bounds only moves them, and lengthens [what one dishonest device can cost others](limits-16-one-device-delays-others.md).
