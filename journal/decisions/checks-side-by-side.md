# Checks side by side

**The problem.** `scripts/test` took 32 minutes on 32 cores, and there was nothing quicker to run while working. Most of that was waiting: test programs, SDKs, browser tests and packages ran in turn, and 780 cases that mostly sleep had ten workers.

| option | outcome |
| --- | --- |
| A worker for each core, the longest case first | Kept. The cases take as long as their longest, plus a little. |
| Steps that start as soon as what they need is there | Kept, in `scripts/steps`. Those that only compute run at the lowest priority, so that tests with real clocks keep their timing. |
| `cargo test` with a choice of targets for each step | Failed. `--lib --bins` overrides `test = false`, so cargo built uniffi again, and held its lock against every other step for eight minutes. |
| Running the built programs directly | Kept, in `scripts/run-built-tests`. |
| cargo-nextest | Not tried. It is one more tool to install or compile, and runs no doc tests. |

**A wrong guess.** We expected many flaky failures from starting everything at once. At ten times as many runnable threads as cores, the only ones were set-ups that tried `create_items` once. They now repeat it, as any caller must.

**Measured.** One cold run on 32 cores took 22 minutes, which misses the goal of 20. The three old releases were built at the lowest priority, so the cases began at 807 s and not at 472. They now have the usual priority, which has not been timed.
The last 7 minutes were the browser's tests and then the packages, which share the SDKs' folders and so run in turn.
