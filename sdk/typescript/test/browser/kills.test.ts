/** A browser that is killed while its page commits. */

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { randomName } from "../../src/index.js";
import { PATIENT, enrol, first } from "../cluster.js";
import { browserToken, inBrowsers, open } from "./site.js";

const KILLS = Number(process.env.KILLS ?? 100);
/** With values of 20 kB, a ring has its turn about every tenth run, so kills also fall within filings. */
const RUN_MAX_MS = 150;

inBrowsers(`${KILLS} kills lose no commit that was answered, and leave none in part`, async (site) => {
  const key = randomName();
  let answered = 0;
  for (let kills = 0; ; kills++) {
    const browser = await site.launch();
    const page = await open(await browser.visit(site.url), kills === 0 ? { token: browserToken() } : {});
    const [count, last] = await page.evaluate(async (key, isFirst) => {
      if (isFirst) await device.watch("north", key);
      // So that only its own files have what it commits.
      await device.setOffline(true);
      return [await device.view.count("north", `${key}/count`), (await device.view.get("north", `${key}/last`)) ?? 0] as const;
    }, key, kills === 0);
    assert(count >= answered, `after ${kills} kills, ${count} commits are left of ${answered}`);
    assert.equal(last, count);

    if (kills === KILLS) {
      await page.evaluate(() => device.setOffline(false));
      await using native = await enrol();
      await native.watch("north", `${key}/count`, PATIENT);
      await page.evaluate(() => device.sync({ timeout_ms: Infinity }));
      await first(native.live({ scope: "north", prefix: `${key}/count` }), ({ rows }) => rows[0]?.count === count);
      return;
    }
    const hasAnswered = new Promise((resolve) => {
      site.routes["/answered"] = (query, response) => resolve([(answered = Math.max(answered, Number(query.get("count")))), response.end()]);
    });
    await page.evaluate((key, count) => {
      void (async () => {
        for (let number = count + 1; ; number++) {
          await device.transact((tx) => {
            tx.add("north", `${key}/count`, 1);
            tx.put("north", `${key}/noise/${number % 100}`, Array.from(crypto.getRandomValues(new Uint32Array(2000))).join(""));
            tx.put("north", `${key}/last`, number);
          });
          void fetch(`/answered?count=${number}`);
        }
      })();
    }, key, count);
    await hasAnswered;
    await sleep(Math.random() * RUN_MAX_MS);
    await browser.kill();
  }
}, 60 * 60_000);
