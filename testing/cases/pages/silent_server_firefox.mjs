/** Promise 40: behind the shipped reverse proxy, Firefox reaches the two sound servers while the third is paused. */

process.env.BROWSER = "firefox";
const rig = await import("./rig.mjs");
const { pauseItsServer, proxy, receiptTime_ms } = await import("./proxy.mjs");

await rig.main(async () => {
  const cluster = await rig.cluster();
  await proxy(cluster);
  const [site, browser, office] = [await rig.site(), await rig.browser(), await cluster.device("office")];
  const page = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  await pauseItsServer(cluster, page);

  for (let loads = 1; loads <= 8; loads++) {
    await page.reload();
    const time_ms = await receiptTime_ms(await rig.open(page), 70_000);
    console.log(`load ${loads}: a receipt after ${time_ms} ms`);
    await office.transact((tx) => tx.add("north", "edits", 1));
    await office.received({ timeout_ms: 10_000 });
    rig.expect(time_ms < Infinity, `at load ${loads} the page reached no server in 70 s, while a native device got receipts`);
  }
});
