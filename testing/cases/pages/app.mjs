/** Runs its last argument on a page that has a `device` and a `till`, and prints the result as JSON. */

import * as rig from "./rig.mjs";

await rig.main(async () => {
  const [cluster, site, browser] = [await rig.cluster(), await rig.site(), await rig.browser()];
  const page = await rig.open(await browser.visit(site), { token: cluster.browserToken("app", "operator") });
  await page.evaluate(() => device.watch("north", "app/").then(() => device.sync()));
  console.log(JSON.stringify(await page.evaluate(`(async () => { ${process.argv.at(-1)} })()`)));
});
