/** Promises 43 and 180: on a full disk a page opens, and delivers what it has saved, as a native device does. */

import { smallDisk } from "./disk.mjs";
import * as rig from "./rig.mjs";

await rig.main(async () => {
  const [cluster, site, disk] = [await rig.cluster(), await rig.site(), smallDisk(rig)];
  const browser = await rig.browser({ profile: disk.profile });
  const page = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  await page.evaluate(async () => {
    await device.watch("north", "beers");
    await device.sync();
    await device.setOffline(true);
    for (let count = 0; count < 20; count++) await device.transact((tx) => tx.add("north", "beers", 1));
  });
  await rig.sleep(3000);

  disk.fill();
  await page.reload();
  await rig.sleep(1000);
  disk.fill();
  const deliver = async () => {
    const device = await seamline.Device.open("till");
    await device.received({ timeout_ms: 30_000 });
    return device.view.count("north", "beers");
  };
  const delivered = await page.evaluate(`within(60_000, attempt(${deliver}))`);
  rig.expect(delivered.value === 20, `20 saved edits are neither shown nor sent: ${delivered.message ?? JSON.stringify(delivered)}`);
});
