/** Promise 181: a call is made at most once, also if it is a procedure that returns a live query. */

import * as rig from "./rig.mjs";

const WORKER = `
  import { serve } from "/src/browser/worker.js";
  serve({
    async topUp(device, wristband, amount) {
      await device.transact((tx) => tx.add("north", wristband, amount));
      return device.live({ scope: "north", prefix: wristband });
    },
  });
`;

await rig.main(async () => {
  const cluster = await rig.cluster();
  const [site, browser] = [await rig.site({ "/worker.js": WORKER }), await rig.browser()];
  const first = await rig.open(await browser.visit(site), { token: cluster.browserToken(), worker: "/worker.js" });
  const second = await rig.open(await browser.visit(site), { worker: "/worker.js" });
  await second.evaluate(async () => {
    await device.watch("north", "wristband/");
    const { value: balances } = await attempt(() => device.call.topUp("wristband/7", 2000));
    void attempt(async () => {
      for await (const { rows } of balances) document.title = rows[0].count;
    });
  });

  if (!rig.CONTROL) {
    await first.close();
    await rig.until(() => second.evaluate(() => restarts > 0), "the second tab took over");
  }
  await rig.sleep(3000);
  const balance = await second.evaluate(() => device.view.count("north", "wristband/7"));
  rig.expect(balance <= 2000, `one call added 2000, and the balance is ${balance}`);
});
