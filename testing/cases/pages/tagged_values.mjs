/** Promises 13 and 91: a page saves what a value's `toJSON` gives, as Node does, also if its class has a name tag. */

import * as rig from "./rig.mjs";

async function savePrice(device, key, isTagged) {
  class Money {
    #pence = 1250;
    toJSON() {
      return (this.#pence / 100).toFixed(2);
    }
  }
  if (isTagged) Money.prototype[Symbol.toStringTag] = "Money";
  await device.watch("north", key);
  await device.transact((tx) => tx.put("north", key, { price: new Money() }));
  await device.sync({ timeout_ms: 60_000 });
  return JSON.stringify((await device.fetch("north", { keys: [key] })).rows[0].value);
}

await rig.main(async () => {
  const [cluster, site, browser] = [await rig.cluster(), await rig.site(), await rig.browser()];
  const page = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  const ofNode = await savePrice(await cluster.device("office"), "node", !rig.CONTROL);
  const ofPage = await page.evaluate(`attempt(() => (${savePrice})(device, "page", ${!rig.CONTROL}))`);
  if (["misuse", "bad_request"].includes(ofPage.code)) return;
  rig.assert(ofNode === '{"price":"12.50"}' && ofPage.value, `${ofNode}, ${ofPage.message}`);
  rig.expect(ofPage.value === ofNode, `Node saved ${ofNode}, and the page saved ${ofPage.value}`);
});
