/** Promises 91 and 181: a token for another site is refused in a second tab as in the first, and spoils no later takeover. */

import { execFileSync } from "node:child_process";
import * as rig from "./rig.mjs";

await rig.main(async () => {
  const cluster = await rig.cluster();
  const [site, browser] = [await rig.site(), await rig.browser()];
  const first = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  const words = ["token", "--browser", "--cluster", cluster.directory, "--home", "south", "--name", "bar", "--role", "member"];
  const token = execFileSync(rig.BINARY, words, { encoding: "utf8" }).trim();

  if (rig.CONTROL) await first.evaluate(() => device.close());
  const second = await browser.visit(site);
  const opened = await second.evaluate((token) => attempt(async () => (globalThis.device = await seamline.Device.open("till", { token })).home), token);
  if (opened.code) return console.log(opened.message);
  await rig.sleep(3000);
  await first.close();
  await rig.sleep(3000);
  const saved = await second.evaluate(() => within(30_000, attempt(() => device.transact((tx) => tx.add(device.home, "beers", 1)))));
  rig.expect(opened.value === "south", `a token for south opened a till of ${opened.value}. Once the first tab had closed, an edit got: ${saved.message}`);
});
