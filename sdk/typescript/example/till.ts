// A till that sells two T-shirts, with or without a network. Usage: node till.js DIRECTORY [TOKEN]

import { Device, SeamlineError, Till, randomName } from "seamline";

const [directory = "till", token] = process.argv.slice(2);
await using device = await Device.open(directory, { token });
const till = new Till(device);
const shirts = { scope: device.root, item: "t-shirt" };

const [held] = await device.prepare([{ ...shirts, per_hour: 10 }], 1);
console.log(`Holding ${held} T-shirts, which it can sell with no network.`);

const answer = await till.sell(`${device.home}/friday/merch/${randomName()}`, [{ ...shirts, count: 2, price: 1500 }]);
console.log(answer.outcome === "confirmed" ? `Sold ${answer.sale} for ${answer.total} pence.` : `No sale: ${answer.reason}.`);

try {
  await device.received({ timeout_ms: 5000 });
  console.log("Everything is safe on two servers.");
} catch (error) {
  if (!(error instanceof SeamlineError && error.code === "unavailable")) throw error;
  console.log("Everything is saved here, and will be uploaded when there is a server.");
}
