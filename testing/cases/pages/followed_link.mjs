/** Promise 323: when the serving tab follows a link, another takes over. Firefox does not show this. */

import { proxy } from "./proxy.mjs";
import * as rig from "./rig.mjs";

await rig.main(async () => {
  const cluster = await rig.cluster();
  await proxy(cluster, rig.CONTROL ? 0 : 200);
  const site = await rig.site({ "/help": (response) => response.setHeader("content-type", "text/html").end("<title>Help</title>") });
  const [browser, office] = [await rig.browser(), await cluster.device("office")];
  await office.stock.create("north", [{ item: "shirt", count: 100 }], rig.PATIENT);
  const serving = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  const counter = await rig.open(await browser.visit(site));
  const sell = (id) => counter.evaluate((id) => within(30_000, attempt(() => till.sell(`north/fri/shop/${id}`, [{ item: "shirt", price: 2500 }], { wait_ms: 9000 }))), id);
  rig.assert((await sell(0)).value?.outcome === "confirmed", "the first sale failed");
  await counter.evaluate(() => device.sync());
  await rig.sleep(2000);

  await serving.bringToFront();
  await Promise.all([serving.waitForNavigation(), serving.evaluate(() => void (location.href = "/help"))]);
  await counter.bringToFront();
  await rig.sleep(2000);

  let [answer, began] = [{}, Date.now()];
  while (!answer.value && Date.now() - began < 60_000) answer = await sell(1).then((it) => (it.state === "confirmed" ? { value: it } : it));
  console.log(`after ${Math.round((Date.now() - began) / 1000)} s`);
  rig.expect(answer.value, `the serving tab has left the app, and the other still cannot sell: ${answer.message ?? answer}`);
});
