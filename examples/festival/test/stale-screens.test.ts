/** A second tab, the browser's Back, a reload and a crash never show a step that is over. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { enrol, launchOn, startFestival, visit } from "./festival.js";

before(startFestival);

test("a second tab follows the first, and Back shows the receipt of a card that was approved meanwhile", async () => {
  const till = await enrol("west-till");
  await till.tap("Hoodie");
  assert.match(await till.pay("Card"), /Charge £38.00/);
  const second = await visit(await till.address());
  await second.tap("Approved");
  await till.sees("Confirmed · £38.00 card");
  await second.page.close();
  await till.taps("Next", "Hoodie");

  assert.match(await till.pay("Card"), /Charge £38.00/);
  await till.navigate('location.search += "&again"');
  await till.tap("Approved");
  await till.sees("Confirmed · £38.00 card");
  await till.hasTaken(76);
  await till.frame.evaluate(() => {
    document.body.append("the later page");
    history.back();
  });
  await till.sees(/^(?!.*the later page).*Confirmed · £38.00 card/);
  await till.hasTaken(76);
});

test("an answer that comes after another tab has seen the customer through asks for no second charge", async () => {
  const till = await enrol("west-till");
  await till.hold("Hoodie");
  const reserved = await till.interceptAnswer("hold");
  await till.taps("Hoodie", "Card");
  await reserved();
  await till.sees("One moment");
  await (await visit(await till.address())).taps("Approved", "Next");
  await till.sees("Tap a seat or an item");
  await reserved(true);
  assert.doesNotMatch(await till.text(), /Charge/);
  await till.hasTaken(38);
});

test("a tab takes over the device when the tab that had it is closed in the middle of a sale", async () => {
  const first = await enrol("east-till");
  const second = await visit(await first.address());
  await second.sees("Online");
  await first.hold("Poster");
  const sold = await first.interceptAnswer("hold");
  await first.taps("Poster", "Cash");
  await sold();
  await second.sees("One moment");
  await first.page.close();
  await second.sees("Confirmed · £8.00 cash");
  await second.hasTaken(8);
});

test("a reload keeps the basket as it was last changed", async () => {
  const till = await enrol("east-till");
  await till.tap("Hoodie");
  await till.pay("Card");
  await till.tap("Declined");
  await till.sees("Hoodie", ".basket");
  await till.tap("Clear");
  await till.reload();
  await till.sees("Tap a seat or an item", ".basket");
});

test("a reload shows the sale that was made, whether or not its answer had come", async () => {
  const till = await enrol("west-till");
  const reloadAfter = async (label: string, expected: string): Promise<void> => {
    const made = await till.interceptAnswer("hold");
    await till.tap(label);
    await made();
    for (let reloads = 0; reloads < 2; reloads++) {
      await till.reload();
      // The reservation ended with the last run, and a slow server may not grant another in time.
      if (label === "Card" && reloads === 0 && (await till.sees(/Charge|No sale/)).includes("No sale")) await till.pay("Card");
      await till.sees(label === "Card" && reloads > 0 ? /Do not charge the card.*Has £25.00 been charged already/i : expected);
    }
  };
  await till.hold("Field pass");
  await till.tap("Field pass");
  await reloadAfter("Cash", "Confirmed · £25.00 cash");
  await till.picture();
  await till.tap("Next");
  await till.hold("Field pass");
  await till.tap("Field pass");
  await reloadAfter("Card", "Charge £25.00");
  await till.tap("Approved");
  await till.sees("Confirmed · £25.00 card");
  await till.taps("Next", "13B");
  await till.pay("Card");
  await reloadAfter("Approved", "Confirmed · £45.00 card");
  await till.picture();
  await till.hasTaken(95);
});

test("a browser that is killed just after a card's approval asks for no second charge, and one killed before says to reverse it", async () => {
  let browser = await launchOn("killed");
  let till = await enrol("west-till", browser);
  const address = await till.address();
  const crash = async (): Promise<void> => {
    await browser.kill();
    browser = await launchOn("killed");
    till = await visit(address, browser, till.wifi);
  };
  await till.tap("12A");
  await till.pay("Card");
  const confirmed = await till.interceptAnswer("hold");
  await till.tap("Approved");
  await confirmed();
  await crash();
  assert.match(await till.sees(/Charge|Confirmed|Tap a seat/), /Confirmed · £45.00 card/);

  await till.taps("Next", "12B");
  await till.pay("Card");
  // A read waits for the step's write, which no cashier is quick enough to overtake.
  await till.frame.evaluate(`new Promise((resolve) => {
    indexedDB.open("festival").onsuccess = ({ target }) => (target.result.transaction("steps").objectStore("steps").count().onsuccess = () => resolve());
  })`);
  await crash();
  await till.tap("Approved");
  await till.sees("No sale. Reverse the charge of £45.00");
  await till.hasTaken(45);
});
