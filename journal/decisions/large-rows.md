# Rows that devices make large

**The problem.** An upload's size was limited, but a row's was not, and a merge rewrote every row that it touched. A hostile review showed three results on real processes.
One small group that added to 16,600 padded rows made every server panic at every start. A row of 260 concurrent 128 KiB writes outgrew a frame, and stopped its gates, backups
and rebuilds. And removing 47,000 dots from a row of 153,600 versions froze four servers for 6 s. The second needs no malice: 18,000 devices that blindly write 2 KB would do it.

| option | why not |
| --- | --- |
| Drop the losing versions past a cap. | It does not converge. A host that drops a loser and then removes the winner differs from one that removed the winner first. |
| Refuse a write to a large row. | Offline edits are never refused, and two hosts can each take one. |
| Send a row across several frames. | A phone would still hold it whole, and could not name all its versions in one group. Merging would be as dear. |
| Store every version of every row by itself. | Three entries for each row of a sale, where there is now one. |
| **Spill only large rows, and bound what is shown.** | Chosen. |

None of the others was built.

**The choice.** Past four versions or 2 KiB, each version gets keys of its own, and the row keeps a tally. Servers keep everything, so the merge is the old one. Devices are shown
the greatest 1,024 versions or 1 MiB, which is a function of the stored state, so they agree too. An ordinary row is stored as it was, and no message changed its form.

Versions are ranked by their first 32 bytes. So a register whose values begin with a big-endian time would show its latest write, however crowded.

A step reads at most 4 MiB more of large rows than it wrote. Shapes that cover any other are caught up by a scan. A group has at most 1,024 edits and 4,096 dots, since 512 KiB
has room for over 40,000 of either.

**What it costs.** Eight raw devices uploaded 25,600 groups of four new 90-byte rows to three servers. Old and new ran at the same time, eight times, on a busy machine. These are medians of
the state thread's processor time for a group, in microseconds. The new figures include [the budget](device-budgets.md).

| | before | after |
| --- | ---: | ---: |
| merging, at the devices' server; at another host | 14.0; 15.9 | 14.4; 16.1 |
| taking the upload in | 1.2 | 1.7 |
| everything, at the devices' server | 26.2 | 27.1 |

Single runs of the last line ranged from 24 to 32 before and from 26 to 32 after. The half microsecond for the budget showed in every run.

With the same 4.3 GB of padding, three servers now peak at 417 to 469 MiB each, where they had taken about 46 GB between them.

**Wrong guesses.**

- I first let a row keep 64 small versions before it spilled. But then one group can push thousands of rows over the line, and move all their versions. Four bounds that, and it is still one
  of the dearest groups there are.
- I first listed versions by scanning their values. A scan passes over deleted values too, and reads them from disk, so each version has a small entry for listing.
- Rights are not spilled, and I thought that a bound on each was enough. One group that sold from 1,024 scattered rights took a turn of 1.2 s. The bound is now on the group too.

The bounds on what is shown and replaced have [since been raised](../bugs/cuts-4-hidden-versions.md), and a row now says what it hides.

**Left open.** After a restore, the notes of versions replaced before they came are now small rows, but one group may still have to remove all of its writer's. They cannot be left for later:
which ones a host has would then depend on the order of arrival. So they are charged dearly instead.
