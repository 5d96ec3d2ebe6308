/** SQL from a page, where a query shares the only thread with everything else. */

import assert from "node:assert/strict";
import { randomName } from "../../src/index.js";
import { browserToken, inBrowsers, open } from "./site.js";

const ENDLESS = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n, jobs";

async function declare(prefix: string): Promise<void> {
  await device.watch("north", prefix);
  await device.declareTable("jobs", { prefix, columns: { due: "integer" }, indexes: [["due"]] });
  await device.transact((tx) => tx.put("north", `${prefix}0`, { due: 1 }));
}

inBrowsers("a query that never ends holds up no sale, and ends with its signal", async (site) => {
  const [page, prefix] = [await open(await (await site.launch()).visit(site.url), { token: browserToken() }), `${randomName()}/`];
  await page.evaluate(declare, prefix);
  const seen = await page.evaluate(async (prefix, endless) => {
    const [aborter, till, outcomes] = [new AbortController(), new seamline.Till(device), new Set<string>()];
    await device.sql("SELECT * FROM jobs");
    const query = device.sql(endless, [], { signal: aborter.signal }).catch((error: Error) => error.name);
    // Each of these runs above the query's suspended frames.
    for (let number = 1; number <= 20; number++) {
      await device.transact((tx) => tx.put("north", `${prefix}${number}`, { due: 1 }));
      outcomes.add((await till.sell(`north/friday/bar/${seamline.randomName()}`, [{ item: "beer", price: 5, unlimited: true }])).outcome);
    }
    aborter.abort();
    return [[...outcomes], await query, await device.sql("SELECT sum(due) AS due FROM jobs")];
  }, prefix, ENDLESS);
  assert.deepEqual(seen, [["confirmed"], "AbortError", [{ due: 21 }]]);
});

inBrowsers("in a browser that cannot suspend a query, one that never ends fails", async (site) => {
  site.routes["/no-jspi.js"] = (_, response) => response.end(`delete WebAssembly.Suspending; await import("/src/browser/default-worker.js");`);
  const page = await (await site.launch()).visit(site.url);
  await page.evaluate(async (token) => {
    const worker = () => new Worker("/no-jspi.js", { type: "module" });
    Object.assign(globalThis, { device: await seamline.Device.open("till", { token, worker }) });
  }, browserToken());
  await page.evaluate(declare, `${randomName()}/`);
  assert.equal((await page.evaluate((endless) => failureOf(() => device.sql(endless)), ENDLESS))?.code, "bad_request");
  assert.deepEqual(await page.evaluate(() => device.sql("SELECT due FROM jobs")), [{ due: 1 }]);
});

inBrowsers("tables and a live query go on after a panic", async (site) => {
  const [page, prefix] = [await open(await (await site.launch()).visit(site.url), { token: browserToken(), hasOwnWorker: true }), `${randomName()}/`];
  await page.evaluate(declare, prefix);
  const answers = await page.evaluate(async (prefix) => {
    const live = await device.liveSql<{ due: number }>("SELECT sum(due) AS due FROM jobs");
    const before = (await live.next()).value;
    await device.transact((tx) => tx.put("north", `${prefix}1`, { due: 2 }));
    await failureOf(() => device.call.panic());
    return [before, (await live.next()).value];
  }, prefix);
  assert.deepEqual(answers, [[{ due: 1 }], [{ due: 3 }]]);
});
