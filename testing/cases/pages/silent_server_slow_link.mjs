/** Promise 40: behind the shipped reverse proxy, on a mobile link, a paused server delays a page by seconds at most. */

import { pauseItsServer, proxy, receiptTime_ms } from "./proxy.mjs";
import * as rig from "./rig.mjs";

await rig.main(async () => {
  const cluster = await rig.cluster();
  await proxy(cluster, 150);
  const [site, browser] = [await rig.site(), await rig.browser()];
  const page = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  await pauseItsServer(cluster, page);

  await page.reload();
  const time_ms = await receiptTime_ms(await rig.open(page), 60_000);
  console.log(`a receipt after ${time_ms} ms`);
  rig.expect(time_ms < 12_000, `with two sound servers, the first receipt took ${time_ms} ms`);
});
