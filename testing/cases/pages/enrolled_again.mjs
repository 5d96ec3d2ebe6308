/** Promises 1 and 181: after a site's data is cleared, a tab can enrol anew, and an old tab sells as neither device. */

import * as rig from "./rig.mjs";

await rig.main(async () => {
  const cluster = await rig.cluster();
  const site = await rig.site({ "/sign-out": (response) => response.setHeader("clear-site-data", '"storage"').end() });
  const browser = await rig.browser();
  const old = await rig.open(await browser.visit(site), { token: cluster.browserToken("old") });
  const other = await browser.visit(site);
  await other.evaluate(() => fetch("/sign-out").then(() => {}));

  const sell = (page) => page.evaluate(() => attempt(() => till.sell(`north/fri/bar/${seamline.randomName()}`, [{ item: "beer", price: 500, unlimited: true }])));
  const token = cluster.browserToken("new");
  const isOpen = () => rig.open(other, { token }).then(() => true, () => false);
  await rig.until(isOpen, "the other tab opened a device");
  const name = await other.evaluate(() => device.name);
  rig.expect(name === "new", `a new token opened the device ${name}, whose files are gone`);
  rig.assert((await sell(other)).value?.outcome === "confirmed", "the new device sold nothing");
  rig.expect(!(await sell(old)).value, "the old tab has sold, with no word that its device is gone");
});
