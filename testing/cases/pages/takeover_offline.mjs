/** Promises 10 and 323: a tab that is open takes over when the serving one closes, at the latest once the network is back. */

import * as rig from "./rig.mjs";

await rig.main(async () => {
  const cluster = await rig.cluster();
  const [site, browser] = [await rig.site(), await rig.browser()];
  const first = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  const second = await rig.open(await browser.visit(site));
  await rig.sleep(5000);

  site.isDown = !rig.CONTROL;
  await first.close();
  await rig.sleep(3000);
  site.isDown = false;

  const save = () => second.evaluate(() => within(10_000, attempt(() => device.transact((tx) => tx.add("north", "beers", 1)))));
  let answer = await save();
  for (let tries = 0; tries < 30 && !answer.value; tries++) answer = await rig.sleep(1000).then(save);
  rig.expect(answer.value, `the site was out of reach for 3 s, and 30 s later every edit still fails: ${answer.message}`);
});
