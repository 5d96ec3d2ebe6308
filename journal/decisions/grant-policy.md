# The grant policy

**[Levels](levels.md) has since replaced this policy.**

**Problem.** Hundreds of tills get ready for the same popular item, and the seam doesn't know how many more will ask. We want 95% of offline
sales confirmed while there is stock, and at most 1% false refusals as it runs out.

**The experiment.** `cargo run --release -p seamline-server --example grant_policy` runs the production decisions for one item against 400 model
tills, for 18,000 customers in half an hour. A quarter of the tills are offline for ten minutes, and 3% vanish. They ask for what the device
library would, and rest as it does after a short grant. The stock is 100,000 (plenty), 30,000 (enough), 60,000 with tills that ask for six times
that (4 h), 17,000 (just sells out) or 8,000. Figures are over five seeds. Commit `555d89f` has all four policies behind one constant.

| policy | extra units | recalls before a customer has to wait |
| --- | --- | --- |
| greedy | all that is asked | nothing |
| small shares | at most free / (loans + 16) | everything, when free < idle / 16 |
| shares | at most free / (loans / 2 + 2) | nothing |
| **shares, recall largest** | the same | the largest loans, an eighth of what is idle, when free < idle / 16 |

| scenario | policy | offline fill | false refusals | waited for a recall | stranded units | seam entries |
| --- | --- | --- | --- | --- | --- | --- |
| plenty | greedy | 100.0% | 0.00% | 0 | 297 | 2513 |
| | small shares | 100.0% | 0.00% | 0 | 297 | 2514 |
| | shares | 100.0% | 0.00% | 0 | 297 | 2513 |
| | **shares, recall largest** | 100.0% | 0.00% | 0 | 297 | 2513 |
| enough | greedy | 100.0% | 0.00% | 0 | 297 | 2510 |
| | small shares | 100.0% | 0.00% | 0 | 288 | 4121 |
| | shares | 100.0% | 0.00% | 0 | 295 | 3431 |
| | **shares, recall largest** | 100.0% | 0.00% | 0 | 295 | 3431 |
| tills ask for 4 h | greedy | 0.0% | 0.00% | 269 | 0 | 17314 |
| | small shares | 88.2% | 0.00% | 0 | 1203 | 6599 |
| | shares | 57.6% | 0.00% | 2 | 994 | 8287 |
| | **shares, recall largest** | 96.0% | 0.00% | 0 | 1229 | 3540 |
| just sells out | greedy | 100.0% | 0.00% | 45 | 170 | 7597 |
| | small shares | 99.8% | 0.00% | 6 | 179 | 5698 |
| | shares | 100.0% | 0.00% | 15 | 195 | 4323 |
| | **shares, recall largest** | 100.0% | 0.00% | 9 | 194 | 5186 |
| sells out early | greedy | 0.0% | 0.00% | 152 | 0 | 9119 |
| | small shares | 20.9% | 0.00% | 2 | 31 | 6650 |
| | shares | 35.8% | 0.00% | 19 | 28 | 6339 |
| | **shares, recall largest** | 46.9% | 0.00% | 10 | 53 | 5940 |

**Choice.** Shares, recalling the largest. It has the best fill in every scenario, and the fewest entries in the one where tills ask for too much.
It also strands the most there: units that can be sold offline are units that can be lost offline. It misses 95% when the stock runs out during
the outage, where no policy came close.

**What we got wrong.** Small shares was the first version, and we thought that recalling everything in good time was the safe choice. But a
general recall empties every connected till, and each then rests before it asks again, so any that goes offline meanwhile has nothing. The same
thing sinks greedy: the first tills take it all, a customer elsewhere has to wait, and everything is recalled, over and over.

**How far to trust it.**

- False refusals don't separate the policies, because a model till answers a recall in 100 ms. They come from holders that are connected but
  take more than 1.5 s, which only a real fleet shows.
- The constants were picked from about fifty combinations on these same scenarios, and the "4 h" row is sensitive to them: with a sixteenth
  in place of an eighth, its fill was 92.7%. A small-shares variant that recalled everything reached 96.5% there, but 23% in the last scenario.
  So trust the shape more than the digits.

## First come, most served

**Built, measured, and taken out again.** With seed 21084, `offline.toml` had a fill of 85%. In [the model](rations.md) the same seed had 74%, though its bound was 100%. Two sales in five were of an item that would last the fleet
one to four outages, and only a third of those were filled. Our reading is that the sites which open first take their whole forecast, and the one that is cut off opened last. Of 33 other seeds, three were under 95% in the model.
On real processes seed 18881 had 84% too, which we have not looked into.

| | model: that seed | model: mean of 24 new seeds with less stock | real processes: that seed; another |
| --- | ---: | ---: | ---: |
| as it is | 74% | 91.0% | 86; 99% |
| a till judges an item that it has only begun to sell by its rate (`7dac395`) | 75% | 91.5% | 85; 99% |
| and one that gets under half the average loan causes a recall of the largest (`c80434a`) | 95% | 93.9% | **79; 89%** |

The real runs are one each. In the last row's, the backlog's tills could make only 59 and 80% of their sales, since the largest loans were the ones that they had asked to `hold`. That is how rations lost too, and again we
had tuned on a model with no backlog. Halving every till's share instead gave 97% in the model, but 5% of sales then waited for the root. The next try should tell a `hold` from a forecast, and even out only forecasts.
