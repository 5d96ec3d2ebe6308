/** The app in a real browser, on the cluster of `seamline demo --keep`. Run it with `scripts/test-browser festival`. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { button, choose, open, openOnly, pay, photograph, printedTicket, sees, show, startDemo, switchWifi } from "./festival.js";

before(startDemo);

test("seat 14C is sold and admitted with no network, and the books then agree", async () => {
  const page = await open("", 1500, 840);
  const handheld = (name: string) => page.getByRole("region", { name });
  const [west, east, gateA, gateB] = [handheld("West box office"), handheld("East box office"), handheld("Gate A"), handheld("Gate B")];
  const all = [west, east, gateA, gateB];
  await button(west, "14C").and(page.locator(".held")).waitFor();
  await button(east, "14G").and(page.locator(".held")).waitFor();
  await choose(east, "Poster");
  for (const one of all) await sees(one, "Online");
  await photograph(page, "festival-online");

  // With the network cut, only the till that holds 14C offers it.
  for (const one of all) await switchWifi(one, false);
  assert(await button(east, "14C").isDisabled());
  assert(await button(west, "11A").isDisabled());
  await button(east, "14G").click();
  await button(east, "Card").click();
  await button(east, "Approved").click();
  await sees(east, "Confirmed · £53.00 card");
  await button(east, "Next").click();
  await button(west, "14C").click();
  await button(west, "Cash").click();
  await sees(west, "Confirmed · £45.00 cash");
  await sees(west, /Offline · \d+ saved here/);
  const ticket = await west.getByRole("img", { name: "QR code" }).screenshot();

  // Neither gate has heard of the sale.
  await button(gateB.getByRole("listitem").filter({ hasText: "14C" }), "Altered copy").click();
  await sees(gateB.getByRole("status"), /Refused\s*altered/);
  await show(gateA, ticket);
  await sees(gateA.getByRole("status"), /Welcome\s*main-stage 14C\s*Signed by its till/);
  await photograph(page, "festival");
  await show(gateA, ticket);
  await sees(gateA.getByRole("status"), "Already in");
  await show(gateB, ticket);
  await sees(gateB.getByRole("status"), /Welcome\s*main-stage 14C/);
  assert.equal(await page.getByText("Second entry").count(), 0);

  await west.getByRole("tab", { name: "Takings" }).click();
  await sees(west.getByRole("table", { name: "This till" }), /£45\.00\s*Amara\s*cash/);
  await sees(west, "need a network");

  for (const one of all) await switchWifi(one, true);
  for (const gate of [gateA, gateB]) await sees(gate.getByRole("alert"), "Second entry main-stage 14C got in twice");
  await button(east, "14C").and(page.locator(".sold:disabled")).waitFor();
  await east.getByRole("tab", { name: "Takings" }).click();
  await sees(east.getByRole("table", { name: "This till" }), /£53\.00\s*Bram\s*card/);
  for (const till of [west, east]) {
    await sees(till.getByRole("table", { name: "Whole site" }).locator("caption"), "£98.00");
    await sees(till, "The servers' figure for this till matches");
  }
  await photograph(page, "festival-synced");
});

test("on a phone, a seat that cannot be had greys out, and a refunded one comes back", async () => {
  const [eastPage, east] = await openOnly("east-till");
  const [, west] = await openOnly("west-till");
  const [gatePage, gate] = await openOnly("gate-a");
  await button(east, "15A").and(eastPage.locator(".out:disabled")).waitFor();

  // 12E is in neither till's block, so only a refusal can turn it grey.
  await button(west, "12E").click();
  assert.match(await pay(west, "Card"), /Charge/);
  await switchWifi(west, false);
  await button(east, "12E").and(eastPage.locator(".free")).click();
  assert.match(await pay(east, "Cash"), /No sale. Seat 12E is with another till/);
  await button(east.filter({ hasText: "Online" }), "12E").and(eastPage.locator(".out:disabled")).waitFor();
  await switchWifi(west, true);

  await button(east, "11K").click();
  assert.match(await pay(east, "Cash"), /Confirmed/);
  const ticket = await printedTicket(east);
  await show(gate, ticket);
  await sees(gate.getByRole("status"), /Welcome\s*main-stage 11K/);
  await photograph(gatePage, "festival-phone-gate");
  await button(east, "Refund").click();
  await button(east, "Yes, refund").click();
  await sees(east, "Give back £45.00");
  await button(east, "Next").click();
  await button(east, "11K").and(eastPage.locator(":enabled")).waitFor();
});
