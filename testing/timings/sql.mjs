// The TypeScript SDK's part of sql.py.
import { performance } from "node:perf_hooks";
import { argv, stdout } from "node:process";

import { Device, Till } from "../../sdk/typescript/dist/src/index.js";

const [directory, byHour, manyRows] = argv.slice(2);
const device = await Device.open(directory);
const till = new Till(device);
const calls = { page: () => till.orders(), "by hour and item": () => device.sql(byHour), "10,000 rows": () => device.sql(manyRows) };
for (const [name, call] of Object.entries(calls)) {
  const times = [];
  while (times.length < 9) {
    const began = performance.now();
    await call();
    times.push(performance.now() - began);
  }
  stdout.write(`typescript: ${name}: ${times.sort((one, other) => one - other)[4].toFixed(2)}\n`);
}
await device.close();
