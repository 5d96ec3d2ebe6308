/** The site loses its uplink and keeps its Wi-Fi. Its gates run in Node. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { command, directory, enrol, startFestival, whileHung } from "./festival.js";
import { until } from "./phone.js";

/** The lab's limit for a hint. It is counted in looks, so that a stall of the whole machine counts as only one. */
const HINT_WITHIN_MS = 1000;
const LOOK_INTERVAL_MS = 20;

async function startGate(name: string, context: TestContext): Promise<{ scan(code: string): void; says(text: RegExp): Promise<void> }> {
  const token = (await command("token", "--home", "north", "--name", name, "--role", "gate")).trim();
  const flags = ["--data", join(directory, name), "--token", token, "--nearby", "127.0.0.1:0"];
  const gate = spawn(process.execPath, [fileURLToPath(new URL("../src/nearby/gate.js", import.meta.url)), ...flags], { stdio: ["pipe", "pipe", "inherit"] });
  const ended = once(gate, "exit");
  context.after(() => (gate.stdin.end(), ended));
  let said = "";
  gate.stdout.on("data", (more) => (said += more));
  return { scan: (code) => gate.stdin.write(`${code}\n`), says: (text) => until(async () => `${text} in ${said}`, async () => text.test(said)) };
}

/** Nothing shows that a hint has come. But a gate writes each hint to its file, once scans go by that hint. */
async function hearsOfAScan(gate: string): Promise<void> {
  for (let looks = 1; !(await readFile(join(directory, gate, "nearby"))).includes("scan/"); looks++) {
    assert(looks * LOOK_INTERVAL_MS <= HINT_WITHIN_MS, `no scan's hint reached ${gate} in time`);
    await setTimeout(LOOK_INTERVAL_MS);
  }
}

test("with the uplink down, a browser's ticket that has been through one gate is refused at the other", async (context) => {
  const servers = await startFestival();
  const [till, gateA, gateB] = [await enrol("west-till"), await startGate("gate-a", context), await startGate("gate-b", context)];
  await till.hold("14C");
  for (const gate of [gateA, gateB]) await gate.says(/Online. Neighbours: 1.\n$/);
  await whileHung([...servers.values()], async () => {
    for (const gate of [gateA, gateB]) await gate.says(/No uplink. Neighbours: 1.\n$/);
    await till.taps("14C", "Cash");
    await till.sees("Confirmed");
    gateA.scan(await till.code());
    await gateA.says(/admitted: main-stage 14C/);
    await hearsOfAScan("gate-b");
    gateB.scan(await till.code());
    await gateB.says(/duplicate: main-stage 14C. Came in at gate-a. Heard from a neighbour/);
  });
});
