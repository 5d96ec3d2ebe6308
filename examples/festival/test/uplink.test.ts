/** The site loses its uplink and keeps its Wi-Fi. */

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Locator } from "playwright-core";
import { button, directory, open, photograph, sees, show, startApp, startCluster } from "./festival.js";

/** The lab's limit for a hint. It is counted in looks, so that a stall of the whole machine counts as only one. */
const HINT_WITHIN_MS = 1000;
const LOOK_INTERVAL_MS = 20;

before(async () => {
  await startCluster();
  await startApp();
});

/** No screen shows that a hint has come. But a gate writes each hint to its file, once scans go by that hint. */
async function hearsOfAScan(gate: string): Promise<void> {
  const hints = join(directory, "cluster", "festival", gate, "nearby");
  for (let looks = 1; !(await readFile(hints)).includes("scan/"); looks++) {
    assert(looks * LOOK_INTERVAL_MS <= HINT_WITHIN_MS, `no scan's hint reached ${gate} in time`);
    await setTimeout(LOOK_INTERVAL_MS);
  }
}

/** Sells a seat that the till holds, and returns a picture of its ticket. */
async function sell(till: Locator, seat: string): Promise<Buffer> {
  await button(till, seat).click();
  await button(till, "Cash").click();
  await sees(till, "Confirmed");
  return till.getByRole("img", { name: "QR code" }).screenshot();
}

test("with the uplink down, a ticket that has been through one gate is refused at the other", async () => {
  const page = await open("", 1500, 840);
  const handheld = (name: string) => page.getByRole("region", { name });
  const [west, gateA, gateB] = [handheld("West box office"), handheld("Gate A"), handheld("Gate B")];
  await button(west, "14C").and(page.locator(".held")).waitFor();
  for (const one of [west, gateA, gateB]) await sees(one, /Online · .* · 3 neighbours/);

  await page.getByRole("switch", { name: "Uplink" }).click();
  for (const one of [west, gateA, gateB]) await sees(one, /No uplink · .* · 3 neighbours/);
  const ticket = await sell(west, "14C");
  await show(gateA, ticket);
  await sees(gateA.getByRole("status"), /Welcome\s*main-stage 14C\s*Signed by its till/);
  await sees(gateA, "1 inside");
  await hearsOfAScan("gate-b");
  await show(gateB, ticket);
  await sees(gateB.getByRole("status"), /Already in\s*main-stage 14C\s*Came in at Gate A at .*Heard from a neighbour/);
  await photograph(page, "festival-no-uplink");

  await page.getByRole("switch", { name: "Uplink" }).click();
  for (const one of [west, gateA, gateB]) await sees(one, "Online · all sent");
  await sees(gateB, "1 inside");
});
