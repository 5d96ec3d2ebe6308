/** A till takes and pays back the sums that it shows, and voids the ticket that was meant. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { Till } from "seamline";
import { enrol, openNative, startFestival } from "./festival.js";
import { type Phone, until } from "./phone.js";

before(startFestival);

async function seesTakings(till: Phone, wanted: RegExp): Promise<void> {
  await till.tap("Takings");
  await till.sees(wanted, '[aria-label="This till"]');
  await till.tap("Sell");
}

/** What the till's device has heard, which its screen does not show in the middle of a payment. */
function priceAt(till: Phone): Promise<unknown> {
  return till.frame.evaluate(`import("/seamline/browser/page.js").then(async ({ Device, Till }) => {
    window.watcher ??= new Till(await Device.open("west-till"));
    return (await watcher.catalog()).find(({ item }) => item === "hoodie").price;
  })`);
}

test("a pass has one number on its ticket, its copy, its transfer and its row, and a refund voids that pass", async () => {
  const [till, gate] = [await enrol("west-till"), await enrol("gate-a")];
  await till.taps("Poster", "Field pass", "Field pass", "Field pass");
  await till.fill("Customer's name", "Trio");
  assert.match(await till.pay("Cash"), /1 of 3.*2 of 3.*3 of 3/i);
  const [first, second] = await till.codes();
  await till.taps("Next", "Orders", "Trio");
  await till.sees(/^Poster £8.00 Refund Field pass · 1 of 3.*Field pass · 2 of 3.*Field pass · 3 of 3/, ".units");
  await till.photograph("festival-phone-passes");
  await till.tap("Refund", { within: ".units li:nth-child(3)" });
  await till.sees("Refund £25.00? Field pass · 2 of 3");
  await till.taps("In cash", "Next");
  await till.sees(/1 of 3(?!.*2 of 3).*3 of 3/, ".units");

  await till.tap("Reprint", { within: ".units li:nth-child(3)" });
  await till.sees(/3 of 3/i, ".ticket");
  await till.taps("Next", "Trio");
  await till.fill("New holder", "Grace");
  await till.tap("Transfer", { within: ".units li:nth-child(3)" });
  if ((await till.sees(/Transfer anyway|Transferred/)).includes("anyway")) await till.tap("Transfer anyway");
  await till.sees(/3 of 3/i, ".ticket");
  await until("the refund at the gate", async () => (await gate.fill("Code", second!, 1), (await gate.text(".verdict")).startsWith("Void")));
  await gate.fill("Code", first!, 1);
  await gate.sees(/^Welcome/, ".verdict");
});

test("a price that changes while a customer pays sells nothing, and the till asks again", async () => {
  const [till, catalog] = [await enrol("west-till"), new Till(await openNative("operator"))];
  const changeWhilePaying = async (cash: string, price: number): Promise<void> => {
    await till.tap("Tip or split");
    await till.fill("Cash given", cash);
    await until("a listing", () => catalog.setItem("north", "hoodie", { price }).then(() => true, () => false));
    await until("the price at the till", async () => (await priceAt(till)) === price);
    await till.tap("Take payment");
  };
  await till.hold("Hoodie");
  await till.tap("Hoodie");
  await changeWhilePaying("40", 4500);
  assert.match(await till.sees(/No sale|Confirmed/), /No sale. A price has changed: that basket is now £45.00, not £38.00/);
  await changeWhilePaying("40", 3000);
  assert.match(await till.sees(/No sale|Charge/), /Give back £40.00 in cash.*now £30.00, not £45.00/);
  await till.tap("Next");
  await till.hasTaken(0);

  // A sale that was made keeps its price, although its answer is asked for again after the change.
  const sold = await till.interceptAnswer("hold");
  await till.tap("Cash");
  await sold();
  await until("a listing", () => catalog.setItem("north", "hoodie", { price: 3800 }).then(() => true, () => false));
  await until("the price at the till", async () => (await priceAt(till)) === 3800);
  await till.reload();
  assert.match(await till.sees(/No sale|Confirmed/), /Confirmed · £30.00 cash/);
  await till.hasTaken(30);
});

test("a declined card keeps its split and its tip, and giving up says what cash to give back", async () => {
  const till = await enrol("east-till");
  await till.hold("11A", "11B");
  await till.isInstalled();
  await till.switchWifi(false);
  const declineSplit = async (seat: string): Promise<void> => {
    await till.taps(seat, "Tip or split");
    await till.fill("Tip", "2");
    await till.fill("Cash given", "20");
    await till.taps("Take payment", "Declined");
    await till.sees(/You still have £20.00 of their cash.*On the card £27.00/);
  };
  await declineSplit("11A");
  await till.photograph("festival-phone-declined");
  await till.tap("Take payment");
  await till.sees("Charge £27.00 to the card");
  await till.tap("Approved");
  await till.sees("Confirmed · £20.00 cash + £27.00 card, with a £2.00 tip");
  await till.tap("Next");

  await declineSplit("11B");
  await till.reload();
  await till.sees("On the card £27.00");
  await till.tap("Back");
  await till.sees("No sale. Give back £20.00 in cash.");
  await till.hasTaken(45);
});

test("a wrong tender is corrected with no network, from its receipt or its order, and the seat stays sold", async () => {
  const till = await enrol("west-till");
  await till.hold("13A");
  await till.switchWifi(false);
  await till.taps("13A", "Cash", "Void");
  await till.sees("A void gives up 13A, which this till cannot sell again until it is online.");
  await till.photograph("festival-phone-void");
  await till.tap("Change tender");
  await till.photograph("festival-phone-correct");
  await till.interceptAnswer("lose");
  await till.tap("All by card");
  await till.sees("Corrected to £45.00 card.");
  await till.tap("Next");
  await till.sees("Confirmed · £45.00 card");
  await seesTakings(till, /£45.00 Amara card £45.00$/);

  await till.taps("Next", "Orders");
  await till.fill("Find an order", "13A");
  await till.sees(/^No name \S+ Main Stage 13A$/, ".orders");
  await till.taps("No name", "Change tender", "All in cash", "Next");
  await till.sees("Paid £45.00 cash", ".account");
  await seesTakings(till, /£45.00 Amara cash £45.00$/);
  await till.switchWifi(true);
  await till.reload();
  await till.taps("Change tender", "All by card");
  await till.sees("Only the till that took a payment can correct it, and only until its page is closed or reloaded.");
  await till.tap("Back");
  await till.seesSeat("13A", "sold");
});

test("a refund shows how the sale was paid and what it will pay, and a void is not called a refund", async () => {
  const [west, east] = [await enrol("west-till"), await enrol("east-till")];
  await west.hold("14A", "14B", "14C");
  await west.taps("14A", "14B");
  await west.fill("Customer's name", "Pair");
  await west.tap("Tip or split");
  await west.fill("Tip", "5");
  await west.fill("Cash given", "30");
  await west.taps("Take payment", "Approved");

  await east.seesSeat("14A", "sold");
  await east.taps("Orders", "Pair");
  await east.sees("Paid £30.00 cash + £65.00 card, with a £5.00 tip");
  await east.tap("Refund", { within: ".units" });
  await east.sees(/Refund £45.00\?.*Paid £30.00 cash \+ £65.00 card, with a £5.00 tip. A refund does not pay the tip back./);
  await east.photograph("festival-phone-refund-split");
  await east.taps("To card", "Next");
  await east.sees("Paid back £45.00 card");
  await east.photograph("festival-phone-paid-back");

  await until("the refund at the first till", async () => {
    await west.tap("Refund");
    return (await west.sees("Keep the sale")).includes("Refund £45.00?") || west.tap("Keep the sale");
  });
  await west.tap("In cash");
  await west.sees("Refunded. Give back £45.00.");

  await west.taps("Next", "14C");
  await west.fill("Customer's name", "Mistake");
  await west.taps("Cash", "Void", "Yes, void", "Next", "Orders");
  await west.sees(/Mistake \S+ Refunded or voided/, ".orders");
});
