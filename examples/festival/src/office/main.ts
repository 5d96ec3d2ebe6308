/**
 * The festival's office, on a cluster that runs on this machine. It puts the stock on sale, serves the app's files, and makes
 * tokens. No sale or scan passes through it.
 */

import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { parseArgs, promisify } from "node:util";
import { Device, SeamlineError, Till } from "seamline";
import { GOODS, type Post, ROWS, STAGE } from "../programme.js";
import { serve } from "./web.js";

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

async function makeToken(name: string, role: string, ...flags: string[]): Promise<string> {
  const command = ["token", "--cluster", options.cluster, "--home", options.site, "--name", name, "--role", role, ...flags];
  return (await promisify(execFile)(options.seamline, command)).stdout.trim();
}

/** Several browsers may work one post, and the takings tell them apart by name. */
function tokenFor({ id, role }: Post): Promise<string> {
  return makeToken(`${id}-${randomBytes(2).toString("hex")}`, role, "--browser", "--days", "1");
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
  await using office = await Device.open(join(options.cluster, "festival-office"), { token: await makeToken("festival-office", "operator") });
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
const key = randomBytes(16).toString("base64url");
const server = (await serve(key, tokenFor)).listen(Number(options.port), options.host);
await once(server, "listening");
console.log(`Two tills and two gates at http://${options.host}:${(server.address() as AddressInfo).port}/office.html#${key}`);
