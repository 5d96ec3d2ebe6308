/** Promises 30 and 323: behind a frozen tab every call gets an answer, also if that tab was only next in line. Chromium only. */

import * as rig from "./rig.mjs";

await rig.main(async () => {
  const cluster = await rig.cluster();
  const [site, browser] = [await rig.site(), await rig.browser()];
  const first = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  const forgotten = await rig.open(await browser.visit(site));
  await rig.sleep(3000);
  const counter = await rig.open(await browser.visit(site));
  await rig.sleep(3000);

  if (!rig.CONTROL) await rig.setFrozen(forgotten, true);
  await first.close();
  await rig.sleep(2000);
  const late = await browser.visit(site);
  const [sold, opened] = await Promise.all([
    counter.evaluate(() => within(60_000, attempt(async () => (await till.sell("north/fri/bar/1", [{ item: "beer", price: 500, unlimited: true }])).outcome))),
    late.evaluate(() => within(60_000, attempt(async () => (await seamline.Device.open("till")).name))),
  ]);
  if (sold === "no answer") {
    await rig.setFrozen(forgotten, false);
    await rig.sleep(5000);
    console.log("once that tab is woken, the takings are", await counter.evaluate(async () => (await till.takings("fri")).total));
  }
  rig.expect(sold !== "no answer" && opened !== "no answer", `after 60 s a sale has ${JSON.stringify(sold)}, and an open has ${JSON.stringify(opened)}`);
});
