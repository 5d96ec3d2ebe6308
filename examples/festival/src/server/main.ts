/** Opens the festival on a cluster that runs on this machine: stock, two tills, two gates, and their screens. */

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Device, type OpenOptions, SeamlineError, Till } from "seamline";
import { GATES, GOODS, ROWS, STAGE, TILLS } from "../programme.js";
import { Entrance } from "./gate.js";
import { Handheld } from "./handheld.js";
import { BoxOffice } from "./till.js";
import { serve } from "./web.js";
import { Router, Wifi } from "./wifi.js";

const { values: options } = parseArgs({
  options: {
    seamline: { type: "string", default: "target/release/seamline" },
    cluster: { type: "string", default: ".seamline" },
    site: { type: "string", default: "north" },
    host: { type: "string", default: "127.0.0.1" },
    port: { type: "string", default: "0" },
    /** Stop when standard input closes. */
    supervised: { type: "boolean", default: false },
  },
});
if (options.supervised) process.stdin.on("close", () => process.exit()).resume();

const router = new Router();

/** A real office would make the tokens, and hand one to each device. */
function openDevice(name: string, role: string, network?: OpenOptions): Promise<Device> {
  const command = ["token", "--cluster", options.cluster, "--home", options.site, "--name", name, "--role", role];
  const token = execFileSync(options.seamline, command, { encoding: "utf8" });
  return Device.open(join(options.cluster, "festival", name), { token, ...network });
}

async function openHandheld(post: Handheld["post"], role: string): Promise<Handheld> {
  const wifi = await Wifi.start(router);
  // A real handheld would say `nearby: true`. These four share a machine, so they keep to its loopback.
  const device = await openDevice(post.id, role, { proxy: wifi.url, nearby: "127.0.0.1:0" });
  router.handhelds.set(Number(new URL(`tcp://${device.nearby}`).port), wifi);
  return new Handheld(post, device, wifi);
}

/** It leaves alone what has a price already, so a price that the office has changed outlives a restart. */
async function putOnSale(office: Device): Promise<void> {
  const goods = GOODS.map(({ item, stock }) => ({ item, count: stock }));
  await office.stock.create(options.site, [{ item: STAGE.item, seats: ROWS }, ...goods]);
  const till = new Till(office);
  const priced = new Set((await till.catalog()).flatMap(({ item, price }) => (price === null ? [] : item)));
  for (const { item, label, price, admits } of [STAGE, ...GOODS]) {
    if (!priced.has(item)) await till.setItem(options.site, item, { title: label, price, admits });
  }
  await office.sync();
}

async function openOffice(): Promise<void> {
  await using office = await openDevice("festival-office", "operator");
  for (;;) {
    try {
      return await putOnSale(office);
    } catch (error) {
      if (!(error instanceof SeamlineError && error.code === "unavailable")) throw error;
      console.error(`Waiting for the servers: ${error.message}`);
      await setTimeout(1000);
    }
  }
}

await openOffice();
const [tills, gates] = await Promise.all([
  Promise.all(TILLS.map(async (post) => BoxOffice.open(await openHandheld(post, "supervisor"), post))),
  Promise.all(GATES.map(async (post) => Entrance.open(await openHandheld(post, "gate")))),
]);
const server = serve(tills, gates, router).listen(Number(options.port), options.host);
await once(server, "listening");
console.log(`Two tills and two gates at http://${options.host}:${(server.address() as AddressInfo).port}/`);
