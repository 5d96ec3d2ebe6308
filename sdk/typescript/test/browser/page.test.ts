/** The API that a page has. */

import assert from "node:assert/strict";
import { Gate, randomName } from "../../src/index.js";
import { PATIENT, enrol, first, token } from "../cluster.js";
import { browserToken, inBrowsers, open } from "./site.js";

inBrowsers("a page edits, reads and follows rows, and a native device has them", async (site) => {
  const page = await open(await (await site.launch()).visit(site.url), { token: browserToken(), hasOwnWorker: true });
  const key = randomName();
  const seen = await page.evaluate(async (key) => {
    await device.watch("north", key);
    const [live, events] = [await device.live({ scope: "north", prefix: key }), await device.events()];
    const empty = (await live.next()).value;
    const { value, group } = await device.transact((tx) => {
      // As a framework wraps an app's state.
      tx.put("north", `${key}/locker`, new Proxy({ owner: "Ada", since: { toJSON: () => "noon" } as never }, {}));
      tx.add("north", `${key}/taken`, 2);
      tx.putBytes("north", `${key}/bytes`, Uint8Array.of(0, 255));
      return "mine";
    });
    for await (const event of events) if (event.event === "received" && event.group === group) break;
    const [bytes, locker, taken] = (await live.next()).value!.rows;
    await device.transact((tx) => tx.putOver(locker!, "over"));
    await live.next();
    const last = live.next();
    live.close();
    const takers = await Promise.all(["Ada", "Bob"].map((owner) => device.call.take(`${key}/free`, owner)));
    await device.received();
    return {
      live: [empty, [...bytes!.bytes!], locker!.value, taken!.count, (await last).done],
      read: [await device.view.get("north", `${key}/locker`), (await device.view.scan("north", key, { limit: 2 })).length],
      rest: [value, takers, device.home, device.persistent, (await device.status()).unreceived_groups],
    };
  }, key);
  assert.deepEqual(seen, {
    live: [{ reset: true, rows: [] }, [0, 255], { owner: "Ada", since: "noon" }, 2, true],
    read: ["over", 2],
    rest: ["mine", [true, false], "north", true, 0],
  });
  await using native = await enrol();
  await native.watch("north", key, PATIENT);
  await first(native.live({ scope: "north", prefix: `${key}/free` }), ({ rows }) => rows[0]?.value === "Ada");
});

inBrowsers("a seat that a page holds is sold offline, and is whole at a native gate and a page's", async (site) => {
  await using operator = await enrol("operator");
  const day = randomName();
  await operator.stock.create("north", [{ item: day, seats: [["14C"]] }], PATIENT);
  const news = (await Gate.open(operator, day)).follow();
  const page = await open(await (await site.launch()).visit(site.url), { token: browserToken() });
  const answers = await page.evaluate(async (day, token) => {
    const [till, seat] = [new seamline.Till(device), { item: day, seats: ["14C"] }];
    const held = await device.hold(seat, { wait_ms: Infinity });
    await device.setOffline(true);
    const [sold, again] = await Promise.all(["1", "2"].map((id) => till.sell(`north/${day}/box/${id}`, [{ ...seat, price: 4500 }])));
    if (sold?.outcome !== "confirmed") throw new Error(JSON.stringify(sold));
    const gate = await seamline.Gate.open(await seamline.Device.open("gate", { token }), day);
    const news = await gate.follow();
    await device.setOffline(false);
    for await (const { sold } of news) if (sold) break;
    return [held.outcome, again?.outcome, gate.day, (await gate.ticket(sold.sale)).lines[0]?.seats, (await gate.scanSale(sold.sale)).verdict];
  }, day, browserToken("gate"));
  assert.deepEqual(answers, ["held", "refused", day, ["14C"], "admitted"]);
  await first(news, ({ sold }) => sold);
});

inBrowsers("a page's mistakes are errors that say what to do", async (site) => {
  const page = await open(await (await site.launch()).visit(site.url), { token: browserToken() });
  const failures = await page.evaluate(async (nativeToken) => {
    const { Device } = seamline;
    const calls = {
      "give a token": () => Device.open("new"),
      "token --browser": () => Device.open("new", { token: nativeToken }),
      "name in a browser": () => Device.open(""),
      "has no `nearby`": () => Device.open("new", { nearby: true } as object),
      "did not start": () => Device.open("new", { worker: () => new Worker("/missing.js", { type: "module" }) }),
      "can only edit": () => device.transact((tx) => (tx as unknown as { get(): void }).get()),
      "cannot be async": () => device.transact(async (tx) => tx.add("north", "never", 1)),
      "finite number": () => device.transact((tx) => tx.put("north", "never", { total: NaN })),
      "is not held": () => device.view.get("north", "never"),
      "no method call.take": () => device.call.take("", ""),
      "already open": () => Device.delete("till"),
      "close that device first": () => Device.salvage("till"),
      "is closed": () => device.close().then(() => device.status()),
    };
    const failures: [string, string | undefined][] = [];
    for (const [expected, call] of Object.entries(calls)) failures.push([expected, (await failureOf(call))?.message]);
    return failures;
  }, token());
  assert.deepEqual(failures.filter(([expected, message]) => !message?.includes(expected)), []);
  const afterwards = await page.evaluate(async () => {
    const { exists, salvage, delete: remove } = seamline.Device;
    return [await exists("new"), await exists("till"), await salvage("till"), await remove("till").then(() => exists("till"))];
  });
  assert.deepEqual(afterwards, [false, true, null, false]);
});

inBrowsers("closing answers every call, and ends every loop", async (site) => {
  const page = await open(await (await site.launch()).visit(site.url), { token: browserToken() });
  const key = randomName();
  await page.evaluate(async (key) => {
    await device.watch("north", key);
    const drain = async (things: AsyncIterable<unknown>) => {
      for await (const thing of things) void thing;
    };
    const loops = [drain(await device.live({ scope: "north", prefix: key })), drain(await device.events())];
    const commits = Array.from({ length: 200 }, () => device.transact((tx) => tx.add("north", key, 1)));
    await Promise.all([device.close(), ...commits, ...loops]);
  }, key);
  assert.equal(await (await open(page)).evaluate((key) => device.view.count("north", key), key), 200);
});
