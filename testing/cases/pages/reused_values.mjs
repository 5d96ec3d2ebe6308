/** Promises 13 and 91: a transaction saves each value as it was when it was put, on a page as in Node. */

import * as rig from "./rig.mjs";

/** The same text runs on the page and in Node. */
async function writeRota(device, prefix, reuses) {
  await device.watch("north", prefix);
  let [day, byte] = [new Date("2027-07-01"), new Uint8Array(1)];
  await device.transact((tx) => {
    for (const number of [1, 2, 3]) {
      if (!reuses) [day, byte] = [new Date(day), new Uint8Array(1)];
      day.setUTCDate(number);
      tx.put("north", `${prefix}day/${number}`, { day });
      byte[0] = `${number}`.charCodeAt(0);
      tx.putBytes("north", `${prefix}bytes/${number}`, byte);
    }
  });
  await device.sync({ timeout_ms: 60_000 });
}

await rig.main(async () => {
  const cluster = await rig.cluster();
  const [site, browser, office] = [await rig.site(), await rig.browser(), await cluster.device("office")];
  const page = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  await writeRota(office, "node/", !rig.CONTROL);
  const written = await page.evaluate(`attempt(() => (${writeRota})(device, "page/", ${!rig.CONTROL}))`);
  if (["misuse", "bad_request"].includes(written.code)) return;
  rig.assert(!written.message, written.message);

  await office.request({ op: "sync", every_host: true, ...rig.PATIENT });
  const saved = async (prefix) => (await office.fetch("north", { prefixes: [prefix] })).rows.map(({ value }) => value.day?.slice(0, 10) ?? value).join(" ");
  const [ofNode, ofPage] = [await saved("node/"), await saved("page/")];
  rig.assert(ofNode === "1 2 3 2027-07-01 2027-07-02 2027-07-03", `Node saved ${ofNode}`);
  rig.expect(ofPage === ofNode, `Node saved ${ofNode}, and the page saved ${ofPage}`);
});
