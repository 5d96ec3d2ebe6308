/**
 * A gate in Node that hears its neighbours, which a browser cannot. With the site's uplink down, it still refuses a ticket
 * that another gate has let in. It reads codes from standard input, as a scanner types them.
 */

import { createInterface } from "node:readline";
import { parseArgs } from "node:util";
import { Device, Gate } from "seamline";
import { DAY } from "../programme.js";

const LOOK_INTERVAL_MS = 200;

const { values: options } = parseArgs({
  options: {
    data: { type: "string" },
    token: { type: "string" },
    /** By default it takes its neighbours' calls on every network. */
    nearby: { type: "string" },
  },
});
if (!options.data) {
  console.error("Usage: node gate.js --data DIR [--token TOKEN] [--nearby IP:PORT]");
  process.exit(2);
}

await using device = await Device.open(options.data, { token: options.token, nearby: options.nearby ?? true });
const gate = await Gate.open(device, DAY);

let standing = "";
const looking = setInterval(() => {
  const { server, neighbours } = device.status();
  const now = `${server === null ? "No uplink" : "Online"}. Neighbours: ${neighbours}.`;
  if (now !== standing) console.log((standing = now));
}, LOOK_INTERVAL_MS);

for await (const code of createInterface(process.stdin)) {
  if (!code.trim()) continue;
  const scan = await gate.scan(code.trim());
  if (scan.verdict === "refused") {
    console.log(`refused: ${scan.message}`);
    continue;
  }
  const entry = scan.entered ? ` Came in at ${scan.entered.gate ?? "another gate"}.` : "";
  console.log(`${scan.verdict}: ${scan.item} ${scan.seat ?? "pass"}.${entry}${scan.hinted_by.length > 0 ? " Heard from a neighbour." : ""}`);
}
clearInterval(looking);
