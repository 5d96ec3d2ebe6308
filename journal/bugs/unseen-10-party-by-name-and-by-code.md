# unseen-10: a party that comes in partly by name and partly by code can be refused (open)

**Found by** the search for known issues with no test.

**How it shows.** One of two is admitted by name, which takes place 1. The other shows the code of place 1, and is a `duplicate`.

**Cause.** An entry by name must take some place, and the gate cannot know whose code that is.

**No fix.** We worked these through, and built none:

| option | why not |
| --- | --- |
| Take the highest free place | The other code is then refused. |
| Admit the code on another free place of its line | The gate has shown place 1 as inside, and promises `duplicate` for that. The very same scans are also those of a guest who lost her phone and came in by name, and of whoever found it. He would get in unflagged, and her companion would be refused. And before format 35 no row tells an entry by name from one by code. |
| Let an entry by name take no place until the codes are used | `inside` and a scan's `places` would change their meaning. Older gates replay the same rows, and would count and flag otherwise. That is a redesign of the gate list. |

Staff can admit the second guest by name.

**Test.** The case `unseen-10` is expected to fail.
