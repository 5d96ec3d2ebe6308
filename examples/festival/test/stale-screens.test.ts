/** A second tab, the browser's Back and a reload never show a step that is over. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { button, choose, hasTaken, openOnly, pay, sees, startApp, startCluster, until } from "./festival.js";

before(async () => {
  await startCluster();
  await startApp();
});

test("a second tab follows the first, and Back shows the receipt of a card that was approved meanwhile", async () => {
  const [page, till] = await openOnly("west");
  await choose(till, "Hoodie");
  assert.match(await pay(till, "Card"), /Charge £38.00/);
  const second = await page.context().newPage();
  await second.goto(page.url());
  await button(second.getByRole("region"), "Approved").click();
  await sees(till, "Confirmed · £38.00 card");
  await second.close();
  await button(till, "Next").click();

  await choose(till, "Hoodie");
  assert.match(await pay(till, "Card"), /Charge £38.00/);
  await page.goto(page.url().replace("only=west", "only=west-till"));
  await button(till, "Approved").click();
  await sees(till, "Confirmed · £38.00 card");
  await hasTaken(till, 76);
  // Playwright loses track of a page that comes out of the cache, so this asks the browser directly.
  const browser = await page.context().newCDPSession(page);
  const evaluate = (expression: string) => browser.send("Runtime.evaluate", { expression }).then(({ result }) => String(result.value), () => "");
  await evaluate("history.back()");
  await until("the receipt", async () => /only=west\n.*Confirmed · £38.00 card/s.test(await evaluate("location.search + '\\n' + document.body.innerText")));
});

test("a reload keeps the basket as it was last changed", async () => {
  const [page, till] = await openOnly("east");
  await choose(till, "Hoodie");
  await pay(till, "Card");
  await button(till, "Declined").click();
  await sees(till.locator(".basket"), "Hoodie");
  await button(till, "Clear").click();
  await page.reload();
  await sees(till.locator(".basket"), "Tap a seat or an item");
});
