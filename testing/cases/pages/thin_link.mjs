/**
 * Promises 11 and 91: a page catches up over a thin link, as a native device does.
 *
 * The control has the same link, but cuts the server's WebSocket messages into smaller ones.
 */

import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import * as rig from "./rig.mjs";

const BYTES_PER_S = 2000;
const PACKET_BYTES = 500;
let isThin = false;

/** One device's link. All its connections share the way down. */
function link() {
  let freeAt = 0;
  return (near, far, change = (bytes) => bytes) => {
    near.on("data", (bytes) => far.write(bytes));
    far.on("data", async (given) => {
      const bytes = change(given);
      far.pause();
      for (let at = 0; at < bytes.length && !near.destroyed; at += PACKET_BYTES) {
        const packet = bytes.subarray(at, at + PACKET_BYTES);
        if (isThin) await rig.sleep((freeAt = Math.max(freeAt, Date.now()) + (1000 * packet.length) / BYTES_PER_S) - Date.now());
        near.write(packet);
      }
      far.resume();
    });
    for (const [one, other] of [[near, far], [far, near]]) one.setNoDelay(true).on("error", () => {}).on("close", () => other.destroy());
  };
}

/** Passes on the answer to the upgrade, and then each binary message as several of 125 bytes at most. */
function smallMessages() {
  let [held, isUpgraded] = [Buffer.alloc(0), false];
  const take = (count) => [held.subarray(0, count), (held = held.subarray(count))][0];
  return (bytes) => {
    const out = [];
    held = Buffer.concat([held, bytes]);
    if (!isUpgraded && (isUpgraded = held.includes("\r\n\r\n"))) out.push(take(held.indexOf("\r\n\r\n") + 4));
    while (isUpgraded && held.length >= 4) {
      const [header, length] = held[1] === 126 ? [4, held.readUInt16BE(2)] : [2, held[1]];
      if (held.length < header + length) break;
      const frame = take(header + length);
      if (frame[0] !== 0x82) out.push(frame);
      else for (let at = header; at < frame.length; at += 125) out.push(Buffer.of(0x82, Math.min(125, frame.length - at)), frame.subarray(at, at + 125));
    }
    return Buffer.concat(out);
  };
}

await rig.main(async () => {
  const cluster = await rig.cluster();
  const [ofPage, ofNative] = [link(), link()];
  const ports = cluster.serverPids().map((pid) => Number(readFileSync(`/proc/${pid}/cmdline`, "utf8").match(/--web=[^\0]+:(\d+)/)[1]));
  const standBefore = (offset) => (port) => {
    const front = createServer((near) => ofPage(near, connect(port, "127.0.0.1"), rig.CONTROL ? smallMessages() : undefined));
    return once(front.listen(port + offset, "127.0.0.1"), "listening").then(() => true, () => false);
  };
  // Another case's servers may have those ports.
  let offset = 1000;
  while ((await Promise.all(ports.map(standBefore(offset)))).includes(false)) offset += 100;
  const socks = createServer(async (near) => {
    near.on("error", () => {}).once("data", () => {
      near.write(Buffer.of(5, 0));
      near.once("data", (asked) => {
        near.write(Buffer.of(5, 0, 0, 1, 0, 0, 0, 0, 0, 0));
        ofNative(near, connect(asked.readUInt16BE(asked.length - 2), "127.0.0.1"));
      });
    });
  });
  await once(socks.listen(0, "127.0.0.1"), "listening");
  const settings = join(cluster.directory, "cluster.toml");
  writeFileSync(settings, readFileSync(settings, "utf8").replace("{port+1}", `{port+${offset + 1}}`));

  const [site, browser, office] = [await rig.site(), await rig.browser(), await cluster.device("office")];
  const page = await rig.open(await browser.visit(site), { token: cluster.browserToken() });
  const proxy = `socks5://127.0.0.1:${socks.address().port}`;
  const native = await rig.node.Device.open(join(rig.scratch, "native"), { token: cluster.token("native", "member"), proxy });
  rig.atEnd(() => native.close());
  const onBoth = (work) => Promise.all([work(native), page.evaluate(`(${work})(device)`)]);

  await onBoth((device) => device.watch("north", "guest/").then(() => device.sync()).then(() => device.setOffline(true)));
  for (let number = 0; number < 300; number++) await office.transact((tx) => tx.put("north", `guest/${number}`, crypto.randomUUID() + crypto.randomUUID()));
  await office.sync(rig.PATIENT);
  isThin = true;
  const [nativeTime, pageTime] = await onBoth(async (device) => {
    const began = Date.now();
    await device.setOffline(false);
    return device.sync({ timeout_ms: 75_000 }).then(() => `${Math.round((Date.now() - began) / 1000)} s`, () => "not in 75 s");
  });
  const rows = await page.evaluate(async () => (await device.view.scan("north", "guest/")).length);
  console.log(`native: ${nativeTime}, the page: ${pageTime}`);
  rig.assert(nativeTime !== "not in 75 s", "the link is too thin for a native device too");
  rig.expect(pageTime !== "not in 75 s", `at 16 kbit/s a native device caught up in ${nativeTime}, and after 75 s the page has ${rows} of 300 rows`);
});
