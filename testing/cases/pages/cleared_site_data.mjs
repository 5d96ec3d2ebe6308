/** Promises 1 and 180: a sale that a page with persistent storage confirms is on a disk, also after the site's data was cleared. */

import * as rig from "./rig.mjs";

await rig.main(async () => {
  const cluster = await rig.cluster();
  // What an app commonly answers as somebody signs out. The browser's settings do the same.
  const site = await rig.site({ "/sign-out": (response) => response.setHeader("clear-site-data", '"storage"').end() });
  const [browser, office] = [await rig.browser(), await cluster.device("office")];
  await office.stock.create("north", [{ item: "arena", seats: [["1A"]] }], rig.PATIENT);
  const page = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  await page.evaluate(async () => {
    await device.hold({ item: "arena", seats: ["1A"] }, { wait_ms: 60_000 });
    await device.sync({ timeout_ms: 60_000 });
    await device.setOffline(true);
  });

  if (!rig.CONTROL) await (await browser.visit(site)).evaluate(() => within(10_000, fetch("/sign-out").then(() => {})));
  await rig.sleep(5000);
  const sold = await page.evaluate(() => within(30_000, attempt(() => till.sell("north/fri/box/1", [{ item: "arena", seats: ["1A"], price: 4500 }]))));
  const isPersistent = await page.evaluate(() => device.persistent);
  console.log("the sale:", sold.value?.outcome ?? sold, "persistent:", isPersistent);
  rig.assert(!rig.CONTROL || sold.value?.outcome === "confirmed", "the held seat was not sold");
  if (sold.value?.outcome !== "confirmed" || !isPersistent) return;

  await page.reload();
  const reopened = await page.evaluate(() => attempt(async () => (await seamline.Device.open("till")).sync({ timeout_ms: 60_000 })));
  await office.request({ op: "sync", every_host: true, ...rig.PATIENT });
  const { sold: count } = await office.stock.item("north", "arena", rig.PATIENT);
  const order = await new rig.node.Till(office).order(sold.value.sale).catch(() => undefined);
  rig.expect(order, `a sale was confirmed 5 s after the clearing, and is nowhere after a reload: ${count} sold, and "${reopened.message}"`);
});
