/** SQL from a page, where a query shares its device's only thread. */

import assert from "node:assert/strict";
import { randomName } from "../../src/index.js";
import { browserToken, inBrowsers, open } from "./site.js";

inBrowsers("tables answer a page, outlast a kill, and an endless query ends", async (site) => {
  const prefix = `${randomName()}/`;
  const browser = await site.launch();
  const first = await open(await browser.visit(site.url), { token: browserToken() });
  const seen = await first.evaluate(async (prefix) => {
    await device.watch("north", prefix);
    await device.declareTable("jobs", { prefix, columns: { n: "integer" }, indexes: [["n"]] });
    const live = await device.liveSql("SELECT sum(n) AS sum FROM jobs");
    const empty = (await live.next()).value;
    const controller = new AbortController();
    const endless = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";
    const hasFailed = device.sql(endless, [], { signal: controller.signal }).then(() => false, () => true);
    await device.transact((tx) => Array.from({ length: 1000 }, (_, n) => tx.put("north", prefix + n, { n })));
    controller.abort();
    const sums = [empty, (await live.next()).value];
    live.close();
    await device.transact((tx) => tx.remove("north", `${prefix}999`));
    return { sums, hasFailed: await hasFailed };
  }, prefix);
  assert.deepEqual(seen, { sums: [[{ sum: null }], [{ sum: 499_500 }]], hasFailed: true });

  await browser.kill();
  const second = await open(await (await site.launch()).visit(site.url), {});
  assert.deepEqual(await second.evaluate(() => device.sql("SELECT max(n) AS n FROM jobs")), [{ n: 998 }]);
});
