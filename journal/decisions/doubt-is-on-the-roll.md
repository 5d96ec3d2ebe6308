# After a region's loss, whatever is in doubt is on the roll

## The problem

A give-up went by what the survivors knew, and by the most hopeful of the region's last rows. Cluster maps overtake batches, and a dead server's row stands still, so both can be wrong about the region's last moments. [far-5](../bugs/far-5-site-that-had-just-left.md) and [far-6](../bugs/far-6-reinstated-till.md) each showed a refund without its sale, with no flag.

## Which homes

| option | result |
| --- | --- |
| Every home | A give-up would wait for every till of every site. |
| Those whose charter in the cut names a lost voter | A surviving handover says nothing of the other old hosts' batches. |
| Let the last old host leave only when a newcomer has its batches | A move out of a failing region would wait for that region. |
| Each server records its scopes, and becomes a host only once the root has that row | Chosen. A lane survives as a prefix, so the last row covers all that is lost. Only a move *into* a backlogged region waits. |

A lost server's duty as a far host puts no home on the roll. What it had parked was shown to nobody, and each till keeps such groups until a cut covers them.

## Which devices

| option | result |
| --- | --- |
| Leave off whoever is still revoked | It may have been reinstated and revoked again behind the backlog. |
| And only if every lost host knew | The same, since all their rows are from before the backlog. |
| And only if they knew of exactly today's revocations, by number | Chosen. |

## Whose count of enrolments

The greatest hides a lost enrolment behind another that only that server had merged. The least makes a host that died last week cost the flag. So the host that has a till start over records which server had shown it its last cut, and that server's count is used. The least remains for when that row is missing.

## Cost

Each start writes one small row, and another when its scopes or their revocations change. A device that was revoked while one of its hosts was dead is listed, and needs `reinstate` or the flag. At format 36 that holds for every revoked device.

## Limits

If most of the root's voters were in the region too, a move in and out again can still be lost whole.
