/** Promises 27, 43 and 171: on a full disk a page's device does not crash, and sells what it holds again once there is room. */

import { smallDisk } from "./disk.mjs";
import * as rig from "./rig.mjs";

await rig.main(async () => {
  const [cluster, site, disk] = [await rig.cluster(), await rig.site(), smallDisk(rig)];
  const [browser, office] = [await rig.browser({ profile: disk.profile }), await cluster.device("office")];
  await office.stock.create("north", [{ item: "shirt", count: 100 }], rig.PATIENT);
  const page = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  await page.evaluate(async () => {
    globalThis.crashes = [];
    console.error = (error) => crashes.push(`${error.message}`.replaceAll("\n", " "));
    globalThis.sell = (id) => within(4000, attempt(async () => (await till.sell(`north/fri/shop/${id}`, [{ item: "shirt", price: 2500 }])).outcome));
    await device.hold({ item: "shirt", count: 50 }, { wait_ms: 60_000 });
    await till.declareBooks({ days: ["fri"] });
    await device.sync();
    await device.setOffline(true);
    await till.orders();
  });
  await rig.sleep(2000);

  disk.fill();
  // The till shows its latest orders after each sale.
  for (let id = 0; id < 8; id++) await page.evaluate((id) => sell(id).then(() => within(4000, attempt(() => till.orders()))), id);
  disk.makeRoom();

  let sold = {};
  for (let id = 100; id < 120 && sold.value !== "confirmed"; id++) sold = await rig.sleep(1000).then(() => page.evaluate((id) => sell(id), id));
  const crashes = await page.evaluate(() => crashes);
  rig.expect(crashes.length === 0 && sold.value === "confirmed", `${crashes}. 20 s after there was room, a sale got: ${sold.value ?? sold.message ?? sold}`);
});
