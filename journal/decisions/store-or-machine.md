# Telling the store from the machine

**The problem.** At full size the worst site's p99 was seconds, and we could not say whether that was the store, a server with no core, or the lab's proxy. Servers shared their cores with hundreds of devices,
the proxy shared its threads with the parsing of every gate's output, and sales were classed by where their rights *should* have come from.

## The choices

- **A fraction of a core is a shared core.** `--server-cores` deals cores out evenly, so three servers on one have a third each. A CPU quota would be exact, but needs a cgroup and so root, and it stops a process
  for the rest of each period, which no real small machine does. (Reasoned, not tried.)
- **Starvation is the worst thread's, in each half second.** The sum over threads counts twice what delayed a sale once, and grows when a server is split into more threads. The main thread alone would miss starved network threads.
  The kernel counts steal for each core, so a thread is charged its running time times its cores' steal per busy tick. The figure errs low when different threads wait in turn. A store gains nothing by that, since a starved run only has worse times.
- **The till says whether a sale claimed.** From outside, a quick answer proves that it did not, but a slow one proves nothing, and slow ones are those that we ask about. This takes the store's word, so it only explains figures and decides none.
- **Four legs, not three.** We meant to put the time from tap to confirmation down to rights. In one run on an overloaded machine, 67% of the slow sales had that as their longest leg without having waited for any grant, and 31% with.
  Devices run at the lowest priority, so those were the machine's. They are called `till`.
- **Timed gates and offices run at ordinary priority.** Having the gate stamp its own sightings would also leave out the lab's reading of the pipe, but would take the store's word for the figure that matters most.

## What we have not measured

All runs so far were on a machine that others were loading. Small fleets there were starved for 0.05 to 0.43 of their time, or less when it was calm. We do not yet know how near to 0 a server on an idle virtual machine comes,
where waking a core counts as waiting for one. Nor did we compare the proxy's lateness before and after it got its own threads.
