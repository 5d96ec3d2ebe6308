/** The size of the module, and the same work in Node and in each browser. `scripts/bench-browser` runs it. */

import { readFileSync } from "node:fs";
import { brotliCompressSync, constants, gzipSync } from "node:zlib";
import { type Device, Till, randomName } from "../src/index.js";
import { Cluster } from "../src/testing.js";
import { KINDS } from "../test/browser/browsers.js";
import { Site, open } from "../test/browser/site.js";

const ROWS = Number(process.env.ROWS ?? 200_000);
const SALES = 500;

type Timed = Pick<Device, "hold" | "sync" | "watch">;

/** It is sent to a page as text, so it names nothing outside itself. */
async function measure(device: Timed, till: Pick<Till, "sell">, count: (prefix: string) => Promise<number>, sales: number): Promise<Record<string, number>> {
  const time = async (work: () => Promise<unknown>): Promise<number> => {
    const began = performance.now();
    await work();
    return performance.now() - began;
  };
  const [shirt, times] = [{ scope: "north", item: "shirt" }, [] as number[]];
  await device.hold({ ...shirt, count: sales }, { wait_ms: Infinity });
  await device.sync();
  for (let number = 0; number < sales; number++) {
    const sell = async (): Promise<void> => {
      const { outcome } = await till.sell(`north/friday/merch/${crypto.randomUUID()}`, [{ ...shirt, price: 1500 }]);
      if (outcome !== "confirmed") throw new Error(`a sale was ${outcome}`);
    };
    times.push(await time(sell));
  }
  times.sort((one, other) => one - other);
  // A catch-up pauses for half a second after a commit.
  await new Promise((wake) => setTimeout(wake, 1000));
  const first_sync_ms = await time(() => device.watch("north", "row/"));
  return { sale_p50_ms: times[sales >> 1]!, sale_p99_ms: times[Math.floor(sales * 0.99)]!, first_sync_ms, rows: await count("row/") };
}

function report(where: string, figures: Record<string, number>): void {
  if ("rows" in figures && figures["rows"] !== ROWS) throw new Error(`${where} has ${figures["rows"]} rows`);
  console.log(where.padEnd(9), Object.entries(figures).map(([name, figure]) => `${name}=${+figure.toFixed(1)}`).join(" "));
}

async function fill(office: Device): Promise<void> {
  await office.stock.create("north", [{ item: "shirt", count: 100 * SALES }]);
  for (let first = 0; first < ROWS; first += 500) {
    await office.transact((tx) => {
      for (let number = first; number < Math.min(first + 500, ROWS); number++) {
        tx.put("north", `row/${number}`, { text: Array.from({ length: 16 }, randomName).join("") });
      }
    });
  }
}

await using cluster = await Cluster.start();
const office = await cluster.device("office", "north", "operator");
await fill(office);
await cluster.sync(office);

const native = await cluster.device("node", "north");
report("node", await measure(native, new Till(native), async (prefix) => native.read((view) => view.scan("north", prefix).length), SALES));
for (const kind of KINDS) {
  await using site = await Site.start(kind);
  const page = await open(await (await site.launch()).visit(site.url), { token: cluster.token(kind, "north", "member", { browser: true }) });
  const count = `async (prefix) => (await device.view.scan("north", prefix)).length`;
  const figures = (await page.evaluate(`(${measure})(device, new seamline.Till(device), ${count}, ${SALES})`)) as Record<string, number>;
  await page.evaluate(() => device.close());
  const began = performance.now();
  await open(page);
  report(kind, { ...figures, reopen_ms: performance.now() - began });
}

const module = readFileSync(new URL("../src/wasm/seamline_bg.wasm", import.meta.url));
const brotli = brotliCompressSync(module, { params: { [constants.BROTLI_PARAM_LGWIN]: 24 } });
report("module", { kB: module.length / 1000, gzip_kB: gzipSync(module, { level: 9 }).length / 1000, brotli_kB: brotli.length / 1000 });
