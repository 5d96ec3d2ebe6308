/** Promises 34 and 323: a live query delivers every change, or ends, also after the serving tab was frozen. Chromium only. */

import * as rig from "./rig.mjs";

await rig.main(async () => {
  const cluster = await rig.cluster();
  const [site, browser, office] = [await rig.site(), await rig.browser(), await cluster.device("office")];
  const serving = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  const screen = await rig.open(await browser.visit(site));
  await screen.evaluate(async () => {
    await device.watch("north", "order/");
    const live = await device.live({ scope: "north", prefix: "order/" });
    Object.assign(globalThis, { shown: new Set(), hasEnded: false });
    const follow = async () => {
      for await (const { reset, rows } of live) {
        if (reset) shown.clear();
        for (const { key } of rows) shown.add(key);
      }
    };
    // The error says to try again.
    void (async () => {
      while ((await attempt(follow)).code === "unavailable") await sleep(500);
      hasEnded = true;
    })();
  });
  const place = (key) => office.transact((tx) => tx.put("north", key, "two beers"));
  const isShown = (key) => screen.evaluate((key) => shown.has(key), key);
  await place("order/1");
  await rig.until(() => isShown("order/1"), "the first order was shown");
  await rig.sleep(500);

  if (!rig.CONTROL) await rig.setFrozen(serving, true);
  await place("order/2");
  await rig.sleep(27_000);
  await rig.setFrozen(serving, false);
  await rig.until(() => screen.evaluate(async () => (await attempt(() => device.view.get("north", "order/2"))).value), "the device had the second order");
  await rig.sleep(2000);
  await place("order/3");

  for (let tries = 0; tries < 200 && !(await isShown("order/3")); tries++) await rig.sleep(100);
  const shown = await screen.evaluate(() => [...shown]);
  rig.expect(!shown.includes("order/3") || shown.includes("order/2"), `the device has orders 1, 2 and 3, and its live query has delivered only ${shown}`);
});
