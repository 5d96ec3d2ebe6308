/** Voids, transfers and charges that come late, and what fits on paper and on a small phone. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { button, choose, open, openOnly, pay, printedTicket, sees, startApp, startCluster, switchWifi, tab, verdictOn } from "./festival.js";

before(async () => {
  await startCluster();
  await startApp();
});

test("an offline void says that its seat must wait, and the till holds that seat again once it is online", async () => {
  const [, till] = await openOnly("west-till");
  await choose(till, "14A");
  await switchWifi(till, false);
  await pay(till, "Cash");
  await button(till, "Void").click();
  await button(till, "Yes, void").click();
  await sees(till, "14A can be sold again once this till is online.");
  await button(till, "Next").click();
  await switchWifi(till, true);
  await choose(till, "14A");
  await pay(till, "Cash");
  await button(till, "Refund").click();
  await button(till, "Yes, refund").click();
  await button(till, "Next").click();
  await choose(till, "14A");
});

test("a used ticket is transferred only after a warning, and a gate's flag names its seat once", async () => {
  const [, till] = await openOnly("west-till");
  const [, gate] = await openOnly("gate-a");
  await choose(till, "14B");
  await till.getByLabel("Customer's name").fill("O'Neil");
  await pay(till, "Cash");
  assert.equal(await verdictOn(gate, await printedTicket(till)), "Welcome");
  await button(till, "Refund").click();
  while (!(await till.innerText()).includes("already been used")) {
    await button(till, "Keep the sale").click();
    await button(till, "Refund").click();
    await button(till, "Keep the sale").waitFor();
  }
  await button(till, "Keep the sale").click();
  await button(till, "Next").click();
  await tab(till, "Orders");
  await till.getByLabel("Find an order").fill("o’neil");
  await button(till, "O'Neil").click();
  await till.getByLabel("New holder").fill("Grace");
  await button(till, "Transfer").click();
  await sees(till, "already been used");
  await button(till, "Transfer anyway").click();
  await button(till, "Next").click();
  await button(till, "O'Neil").click();
  await button(till, "Refund").click();
  await button(till, "In cash").click();
  assert.equal((await gate.locator(".flag", { hasText: "14B" }).innerText()).match(/14B/g)!.length, 1);
});

test("a charge that has outlived its reservation is called off", async () => {
  const [page, till] = await openOnly("east-till");
  await choose(till, "Hoodie");
  await pay(till, "Card");
  await page.clock.setFixedTime(Date.now() + 11 * 60_000);
  await sees(till, "Do not charge the card.");
  await button(till, "Declined").click();
});

test("a small phone shows the buttons and a whole code, and a print has one till's tickets", async () => {
  const small = await open("?only=east-till", 320, 568);
  const till = small.getByRole("region");
  const bottomOf = async (selector: string) => till.locator(selector).last().evaluate((it) => it.getBoundingClientRect().bottom);
  await choose(till, "13F");
  assert((await bottomOf(".pair")) <= (await bottomOf(".body")), "the buttons are out of sight");
  await pay(till, "Cash");
  await small.setViewportSize({ width: 360, height: 640 });
  assert((await bottomOf("svg")) <= (await bottomOf(".tickets")), "the code is cut off");

  const page = await open("", 1600, 900);
  const tills = [0, 1].map((index) => page.getByRole("region").nth(index));
  for (const each of tills) {
    await choose(each, "Field pass");
    await pay(each, "Cash");
  }
  await page.evaluate(() => (window.print = () => {}));
  await button(tills[0]!, "Print").click();
  await page.emulateMedia({ media: "print" });
  assert.equal(await page.locator(".ticket:visible").count(), 1);
});
