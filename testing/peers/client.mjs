// One client's process. It does one job on one store, checks what it is told, and sends its figures to run.mjs.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

import { BACKLOG, clockMs, PAGE_ROWS, priceOf, product, PRODUCTS } from "./data.mjs";

const { store: storeName, server, folder, job, name, ...settings } = JSON.parse(process.argv[2]);
const store = await import(`./stores/${storeName}.mjs`);

/** Returns a way to open a client. Getting its token is the operator's work, and so is not timed. */
function admitted(clientName = name) {
  const admission = store.admit(`${folder}/${clientName}`, server, clientName);
  return () => store.open(`${folder}/${clientName}`, admission);
}

async function durationMs(work) {
  const startMs = clockMs();
  await work();
  return clockMs() - startMs;
}

const percentile = (values, percent) => values.toSorted((left, right) => left - right)[Math.ceil((values.length * percent) / 100) - 1];

/** Not `maxRSS`, which starts at the size of the parent process. */
const peakMemoryMb = () => Number(/VmHWM:\s+(\d+)/.exec(readFileSync("/proc/self/status", "utf8"))[1]) / 1024;

/** Tells run.mjs that this client has got so far, and waits for its word. */
async function meet() {
  process.send({});
  await once(process, "message");
}

const jobs = {
  async commit() {
    const till = await admitted()();
    till.disconnect();
    const times = [];
    for (let sale = 0; sale < 1000; sale += 1) times.push(await durationMs(() => till.sell(`sale-${sale}`)));
    return { "a sale's commit, p50, ms": percentile(times, 50) };
  },

  async gate({ label, sales }) {
    const delays = [];
    const gate = await admitted()();
    await gate.onSale((row) => {
      if (!row.sale.endsWith("first")) delays.push(clockMs() - row.tappedMs);
    });
    await meet();
    while (delays.length < sales) await sleep(50);
    assert.equal(delays.length, sales);
    return { [`${label}, p50, ms`]: percentile(delays, 50), [`${label}, p99, ms`]: percentile(delays, 99) };
  },

  /** Each till taps once in every period, at a random moment, whether or not its last sale has ended. */
  async tills({ count, periods, periodMs }) {
    const tills = [];
    while (tills.length < count) {
      const till = await admitted(`${name}-${tills.length}`)();
      await till.connect();
      await till.sell(`${name}-${tills.length}-first`);
      tills.push(till);
    }
    await meet();
    const tap = (till, number, period) => sleep(1000 + (period + Math.random()) * periodMs).then(() => till.sell(`${name}-${number}-${period}`));
    await Promise.all(tills.flatMap((till, number) => Array.from({ length: periods }, (_, period) => tap(till, number, period))));
    // The last sales may still be on their way, so the process stays until it is ended.
    await once(process, "message");
  },

  async backlog() {
    const till = await admitted()();
    till.disconnect();
    for (let first = 0; first < BACKLOG; first += 50) {
      await Promise.all(Array.from({ length: Math.min(50, BACKLOG - first) }, (_, offset) => till.sell(`sale-${first + offset}`)));
    }
    await sleep(2000);
    return { "upload of the backlog, s": (await durationMs(() => till.upload())) / 1000 };
  },

  async countSales() {
    assert.equal(await (await admitted()()).countSales(), BACKLOG);
  },

  async publish() {
    await (await admitted()()).publishProducts();
  },

  async firstSync() {
    const open = admitted();
    let reader;
    const syncMs = await durationMs(async () => {
      reader = await open();
      await reader.fetchProducts();
    });
    assert.equal(await reader.countProducts(), PRODUCTS);
    const indexMs = await durationMs(async () => {
      await reader.index();
      await reader.page();
    });
    await reader.close();
    return { "first sync, s": syncMs / 1000, "first index, s": indexMs / 1000 };
  },

  async query() {
    const open = admitted();
    let reader;
    const restartMs = await durationMs(async () => {
      reader = await open();
      await reader.index();
      await reader.page();
    });
    const prices = Float64Array.from({ length: Math.ceil(PRODUCTS / 4) }, (_, index) => priceOf(4 * index));
    const cheapest = [...prices.sort().subarray(0, PAGE_ROWS)];
    const pageTimes = [];
    while (pageTimes.length < 31) {
      let page;
      pageTimes.push(await durationMs(async () => (page = await reader.page())));
      assert.deepEqual(page.map((row) => row.price), cheapest);
    }
    let onPage = () => {};
    reader.onPage((page) => onPage(page));
    const updateTimes = [];
    for (let price = 999; updateTimes.length < 31; price -= 1) {
      await sleep(40);
      const shown = new Promise((resolve) => (onPage = (page) => page[0].price === price && resolve()));
      const bargain = { ...product(0), id: `bargain-${price}`, price };
      updateTimes.push(await durationMs(() => Promise.all([reader.addProduct(bargain), shown])));
    }
    return {
      "a sorted page, ms": percentile(pageTimes, 50),
      "its live update, ms": percentile(updateTimes, 50),
      "opening to the first page, ms": restartMs,
      "peak memory meanwhile, MB": peakMemoryMb(),
    };
  },
};

process.send((await jobs[job](settings)) ?? {}, () => process.exit());
