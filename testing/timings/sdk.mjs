// The TypeScript SDK's part of run.py.
import { randomUUID } from "node:crypto";
import { performance } from "node:perf_hooks";
import { argv, stdout } from "node:process";

import { Device, Till } from "../../sdk/typescript/dist/src/index.js";

const [directory, token, day, oldSale] = argv.slice(2);
const device = await Device.open(directory, { token });
await device.watch("north", "order/today/");
const till = new Till(device);
const calls = {
  transact: () => device.transact((transaction) => transaction.add("north", "visits", 1)),
  read: () => device.read((view) => view.scan("north", "order/today/")),
  sync: () => device.sync(),
  sell: () => till.sell(`north/today/app/${randomUUID()}`, [{ item: "cap", price: 5 }]),
  order: () => till.order(oldSale),
  "stock of an item": () => device.request({ op: "stock", item: "ware-0" }),
  "stock of a site": () => device.request({ op: "stock" }),
  takings: () => till.takings(day, { site: "north" }),
  findOrders: () => till.findOrders("nobody"),
};
for (const [name, call] of Object.entries(calls)) {
  const times = [];
  while (times.length < 4) {
    const began = performance.now();
    await call();
    times.push(Math.round(performance.now() - began));
  }
  stdout.write(`| typescript: ${name} | ${times[0]} | ${times.slice(1).sort((one, other) => one - other)[1]} | |\n`);
}
await device.close();
