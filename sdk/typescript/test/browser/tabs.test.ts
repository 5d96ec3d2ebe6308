/** Several tabs with one device, and a change of the worker that owns it. */

import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import type { Page } from "puppeteer-core";
import { randomName } from "../../src/index.js";
import { PATIENT, enrol } from "../cluster.js";
import { browserToken, inBrowsers, open } from "./site.js";

function sell(page: Page, item: string, seat: string): Promise<string> {
  return page.evaluate(async (item, seat) => {
    const sale = `north/${item}/box/${seamline.randomName()}`;
    return (await new seamline.Till(device).sell(sale, [{ item, seats: [seat], price: 1 }])).outcome;
  }, item, seat);
}

inBrowsers("two tabs are one device, which sells a held seat once, and goes on when its owner closes", async (site) => {
  await using operator = await enrol("operator");
  const item = randomName();
  await operator.stock.create("north", [{ item, seats: [["1A", "1B"]] }], PATIENT);
  const browser = await site.launch();
  const owner = await open(await browser.visit(site.url), { token: browserToken() });
  // The owner is hidden from here on.
  const other = await open(await browser.visit(site.url));
  await other.evaluate(async (item) => {
    await device.watch("north", item);
    await device.hold({ item, seats: ["1A", "1B"] }, { wait_ms: Infinity });
    await device.setOffline(true);
    const [live, events] = [await device.live({ scope: "north", prefix: item }), await device.events()];
    void (async () => {
      for await (const { rows } of live) document.title = `${rows[0]?.count}`;
    })();
    void failureOf(async () => {
      for await (const event of events) void event;
    }).then((failure) => (document.body.id = `${failure?.code}`));
  }, item);
  assert.deepEqual((await Promise.all([sell(owner, item, "1A"), sell(other, item, "1A")])).sort(), ["confirmed", "refused"]);
  const add = (page: Page) => page.evaluate((item) => Promise.all(Array.from({ length: 50 }, () => device.transact((tx) => tx.add("north", item, 1)))), item);
  await Promise.all([add(owner), add(other)]);

  await owner.close();
  await other.evaluate(() => until(() => restarts === 1));
  assert.deepEqual(await other.evaluate(() => device.holdings()), []);
  assert.notEqual(await sell(other, item, "1A"), "confirmed");
  await add(other);
  await other.evaluate(() => until(() => document.title === "150" && document.body.id === "unavailable"));
  await other.evaluate(() => device.sync({ timeout_ms: Infinity }));
  while ((await operator.stock.item("north", item, PATIENT)).sold !== 1) await operator.sync(PATIENT);
});

inBrowsers("no call is made twice, and none that was answered is lost, while owners come and go", async (site) => {
  const [browser, key] = [await site.launch(), randomName()];
  const tabs = [await open(await browser.visit(site.url), { token: browserToken() })];
  for (let more = 0; more < 4; more++) tabs.push(await open(await browser.visit(site.url)));
  const last = tabs.pop()!;
  await last.evaluate((key) => device.watch("north", key), key);
  const committing = last.evaluate(async (key, owners) => {
    const outcomes: string[] = [];
    while (restarts < owners || outcomes.at(-1) !== "saved") {
      const failure = await failureOf(() => device.transact((tx) => tx.add("north", `${key}/${outcomes.length}`, 1)));
      outcomes.push(failure?.state ?? failure?.message ?? "saved");
    }
    return Promise.all(outcomes.map(async (outcome, number) => `${outcome} ${await device.view.count("north", `${key}/${number}`)}`));
  }, key, tabs.length);
  for (const [number, tab] of tabs.entries()) {
    // The locks are granted in the order in which the tabs opened.
    await (number % 2 === 0 ? tab.close() : tab.evaluate(() => device.close()));
    await last.evaluate((number) => until(() => restarts > number), number);
  }
  assert.deepEqual((await committing).filter((it) => !["saved 1", "in_doubt 0", "in_doubt 1"].includes(it)), []);
});

inBrowsers("a tab does not wait for ever for a frozen owner, which later does not make the stale call", async (site) => {
  const [browser, key] = [await site.launch(), randomName()];
  const owner = await open(await browser.visit(site.url), { token: browserToken(), hasOwnWorker: true });
  const other = await open(await browser.visit(site.url));
  await other.evaluate((key) => device.watch("north", key), key);
  const frozen = new Promise<ServerResponse>((resolve) => (site.routes["/thaw"] = (_, response) => resolve(response)));
  const thawed = owner.evaluate(() => device.call.freeze());
  const thaw = await frozen;
  const failure = await other.evaluate((key) => failureOf(() => device.transact((tx) => tx.add("north", key, 1))), key);
  assert.deepEqual([failure?.code, failure?.state, failure?.message.includes("frozen")], ["unavailable", "in_doubt", true]);
  thaw.end();
  await thawed;
  await other.evaluate((key) => device.transact((tx) => tx.add("north", key, 10)), key);
  assert.equal(await other.evaluate((key) => device.view.count("north", key), key), 10);
});

inBrowsers("a panic restarts the worker, loses nothing, and leaves a gate and a live query working", async (site) => {
  const page = await open(await (await site.launch()).visit(site.url), { token: browserToken(), hasOwnWorker: true });
  const seen = await page.evaluate(async (key) => {
    await device.watch("north", key);
    const [live, gate, seen] = [await device.live({ scope: "north", prefix: key }), await seamline.Gate.open(device, key), [] as unknown[]];
    for (const panics of [1, 2]) {
      await device.setOffline(true);
      await device.transact((tx) => tx.add("north", key, 1));
      await live.next();
      const [next, failure] = [live.next(), await failureOf(() => device.call.panic())];
      const { reset, rows } = (await next).value!;
      seen.push([failure?.state, reset, rows[0]?.count === panics, (await gate.tickets()).length, restarts]);
    }
    return seen;
  }, randomName());
  assert.deepEqual(seen, [["in_doubt", true, true, 0, 1], ["in_doubt", true, true, 0, 2]]);
});
