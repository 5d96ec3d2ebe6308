/** Storage that is full, or that the browser does not promise to keep. */

import assert from "node:assert/strict";
import type { Page } from "puppeteer-core";
import { randomName } from "../../src/index.js";
import { PATIENT, enrol, first } from "../cluster.js";
import { browserToken, inBrowsers, open } from "./site.js";

const QUOTA_BYTES = 64 << 20;

async function checkHoldsNothing(page: Page): Promise<void> {
  const answers = await page.evaluate(async (day) => {
    const [till, shirt] = [new seamline.Till(device), { scope: "tour", item: "t-shirt" }];
    const sell = async (id: number, wait_ms: number) => (await till.sell(`north/${day}/bar/${id}`, [{ ...shirt, price: 1 }], { wait_ms })).outcome;
    const online = [(await device.hold(shirt)).outcome, await device.prepare([{ ...shirt, per_hour: 50 }], 1), await sell(1, Infinity)];
    await device.received();
    await device.setOffline(true);
    return [device.persistent, device.warning?.includes("only a receipt is final"), ...online, await sell(2, 0)];
  }, randomName());
  assert.deepEqual(answers, [false, true, "refused", [0], "confirmed", "refused"]);
}

inBrowsers("where storage is not persistent a device says so, and holds nothing", async (site) => {
  await checkHoldsNothing(await open(await (await site.launch({ persistent: false })).visit(site.url), { token: browserToken() }));
});

inBrowsers("the same in a private window, if that has files at all", async (site) => {
  const isChromium = site.kind === "chromium";
  const { browser } = await site.launch({ persistent: false, preferences: { "browser.privatebrowsing.autostart": true } });
  const page = await (isChromium ? await browser.createBrowserContext() : browser).newPage();
  await page.goto(site.url);
  const opening = open(page, { token: browserToken() });
  await (isChromium ? checkHoldsNothing(await opening) : assert.rejects(opening, /use a window that is not private/));
});

inBrowsers("a full quota is a full disk: nothing saved is lost, the device reopens, and it goes on once there is room", async (site) => {
  // Firefox does not limit persistent storage.
  const options = { persistent: false, preferences: { "dom.quotaManager.temporaryStorage.fixedLimit": QUOTA_BYTES >> 10 } };
  const visit = async () => {
    const browser = await site.launch(options);
    const page = await browser.visit(site.url);
    if (site.kind === "chromium") {
      await (await page.createCDPSession()).send("Storage.overrideQuotaForOrigin", { origin: new URL(site.url).origin, quotaSize: QUOTA_BYTES });
    }
    return { browser, page };
  };
  const [before, key] = [await visit(), randomName()];
  await open(before.page, { token: browserToken(), hasOwnWorker: true });
  const { saved, failure } = await before.page.evaluate(async (key) => {
    await device.watch("north", key);
    await device.setOffline(true);
    await device.transact((tx) => tx.add("north", key, 1));
    await device.call.fillQuota();
    for (let saved = 1; ; saved++) {
      const noise = Array.from(crypto.getRandomValues(new Uint32Array(4000))).join("");
      const failure = await failureOf(() => device.transact((tx) => (tx.add("north", key, 1), tx.put("north", `${key}/${saved}`, noise))));
      if (failure) return { saved, failure };
    }
  }, key);
  assert.equal(failure.code, "failed");
  assert.match(failure.message, /full/);
  assert.equal(await before.page.evaluate((key) => device.view.count("north", key), key), saved);
  await before.browser.kill();

  const page = await open((await visit()).page);
  assert.equal(await page.evaluate((key) => device.view.count("north", key), key), saved);
  await page.evaluate(async (key) => {
    await (await navigator.storage.getDirectory()).removeEntry("filler");
    await until(async () => !(await failureOf(() => device.transact((tx) => tx.add("north", key, 1000)))));
  }, key);
  await using native = await enrol();
  await native.watch("north", key, PATIENT);
  await first(native.live({ scope: "north", prefix: key }), () => native.read((view) => view.count("north", key)) >= 1000);
  assert.equal(native.read((view) => view.count("north", key)), saved + 1000);
});
