/** The site loses its uplink and keeps its Wi-Fi. */

import { before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Locator } from "playwright-core";
import { button, open, photograph, sees, show, startApp, startCluster, verdictOn } from "./festival.js";

const SEATS = ["14C", "14A", "14B", "14D", "14E"];

before(async () => {
  await startCluster();
  await startApp();
});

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
  for (const seat of SEATS) await button(west, seat).and(page.locator(".held")).waitFor();
  for (const one of [west, gateA, gateB]) await sees(one, /Online · .* · 3 neighbours/);

  await page.getByRole("switch", { name: "Uplink" }).click();
  for (const one of [west, gateA, gateB]) await sees(one, /No uplink · .* · 3 neighbours/);
  // No screen shows that a hint has come. On a slow machine a guest may outrun it, and then the next one walks more slowly.
  let guests = 0;
  for (const seat of SEATS) {
    const ticket = await sell(west, seat);
    await show(gateA, ticket);
    await sees(gateA.getByRole("status"), /Welcome\s*Main Stage 14.\s*Signed by its till/);
    await sees(gateA, `${++guests} inside`);
    await setTimeout(30 * 4 ** guests);
    if ((await verdictOn(gateB, ticket)) !== "Welcome") break;
    await button(west, "Next").click();
  }
  await sees(gateB.getByRole("status"), /Already in\s*Main Stage 14.\s*Came in at Gate A at .*Heard from a neighbour/);
  await photograph(page, "festival-no-uplink");

  await page.getByRole("switch", { name: "Uplink" }).click();
  for (const one of [west, gateA, gateB]) await sees(one, "Online · all sent");
  await sees(gateB, `${guests} inside`);
});
