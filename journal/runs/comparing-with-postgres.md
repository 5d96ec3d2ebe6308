# Comparing with PostgreSQL

**The problem.** "Sales per server CPU-second" means little alone, and a ratio is only worth having if the other side
would accept it. The choices below were reasoned about, not measured against each other.

**What is alike.** One generator makes both sides' sales, so the fields, baskets, shelves and skew are the same. Both keep three
copies on the same cores and disk, with every sync on. Both answer once two copies are on disk, whichever second one is faster.
A step's CPU is that of all three servers, exited backends included, until its sales can be read: at the gates, or on both standbys.
Afterwards all of them must be there. PostgreSQL gets one prepared call for each sale, the C locale, no index but the primary
keys, and its stock rows locked last. Its client count is swept, and its best rate and least CPU are taken separately.

**Where PostgreSQL has the benefit.**
- It has no TLS, and sends nothing to any gate.
- Its fourth table is the stock that it checks. Seamline writes a stock book *and* spends a right, and its order names the grants.
- It sells flat out from a pool of a few connections. Seamline has hundreds, and its rate counts only if the lag is steady.
- A run is shorter than its checkpoint interval and fits its buffers, so it mostly does not pay for writing out its tables, or for the
  full-page images after a checkpoint. Seamline pays for flushes and compactions as it goes.

**Where Seamline has it.**
- The stock check and the encoding of rows happen on the till, whose CPU is not the server's. That is the design, not an oversight.
- A popular item is a row lock in PostgreSQL, held until a standby answers, so with skew or a slow disk its *rate* can be capped with
  cores idle. An expert might split such rows. Look at `server_cores_used`, try `--item-skew 0`, and trust the CPU ratio over that of rates.
- Half a minute does not reach the deeper compactions of a large store. `--preload-sales` gets nearer, for both.
- Only one of a scope's hosts must have *applied* a sale when a step ends. The others are a batch or so behind.

**The first run showed that lock.** With 10 s steps on four cores of a busy, shared machine, PostgreSQL 15 peaked at 3,300 sales/s with 32 clients,
on only 1.4 cores, and more clients just queued. Seamline held 7,700/s. That is 2.3 times the rate, but only 1.16 times the sales per CPU-second
(370 against 429 µs). The output now says so when PostgreSQL leaves cores idle.

**The clients are the real replica.** A lean client would cost the generator less, but would need its own idea of when to claim and
to close a grant, and those are much of a server's work. Tills hold more as they learn what sells, so claims per sale fall during a run.
They are printed for each step. To compare two builds, use the same `--rate`, `--seed` and `--step-s`.
