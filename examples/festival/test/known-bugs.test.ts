/** The app's open bugs, which the README's known issues describe. To mark one as fixed, change its `bug` to `test`. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { button, choose, openOnly, pay, sees, startApp, startCluster } from "./festival.js";

before(async () => {
  await startCluster();
  await startApp();
});

class Bug extends Error {}

/** A test that must fail, and only by throwing `Bug`. */
function bug(name: string, body: () => Promise<void>): void {
  test(`expected to fail: ${name}`, () => assert.rejects(body, Bug));
}

bug("a second tab does not ask for a charge that the first has taken", async () => {
  const [page, till] = await openOnly("west-till");
  await choose(till, "Field pass");
  assert.match(await pay(till, "Card"), /Charge/);
  const [otherTab] = await Promise.all([page.waitForEvent("popup"), page.evaluate(() => void window.open(location.href))]);
  otherTab.setDefaultTimeout(120_000);
  await button(otherTab.getByRole("region"), "Approved").click();
  await sees(otherTab.getByRole("region"), "Confirmed");
  await page.bringToFront();
  await setTimeout(3000);
  if (await button(till, "Declined").count()) throw new Bug("it asks for the charge again");
});

bug("a reload does not bring back a basket that was cleared", async () => {
  const [page, till] = await openOnly("east-till");
  const inBasket = till.locator(".basket", { hasText: "Field pass" });
  await choose(till, "Field pass");
  assert.match(await pay(till, "Card"), /Charge/);
  await button(till, "Declined").click();
  await sees(till, "The card was declined");
  await inBasket.waitFor();
  await button(till, "Clear").click();
  await inBasket.waitFor({ state: "detached" });
  await page.reload();
  await sees(till, /Online[^]*Field pass/);
  await setTimeout(1000);
  if (await inBasket.count()) throw new Bug("the basket is back");
});
