/** Staff are told what a reload, a crash or another till has done, and a gate misses no scan. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { command, enrol, launchOn, startFestival, visit } from "./festival.js";
import { type Phone, until } from "./phone.js";

before(startFestival);

/** Every read of a saved step waits for its write, which no cashier is quick enough to overtake. */
async function untilStepIsSaved(till: Phone): Promise<void> {
  await till.frame.evaluate(`new Promise((resolve) => {
    indexedDB.open("festival").onsuccess = ({ target }) => (target.result.transaction("steps").objectStore("steps").count().onsuccess = () => resolve());
  })`);
}

test("after a reload a till says not to charge for a basket that is no longer set aside", async () => {
  const till = await enrol("west-till");
  await till.tap("12E");
  assert.match(await till.pay("Card"), /Charge £45.00.*Set aside until/);
  await till.reload();
  assert.match(await till.sees("Approved"), /^(?!.*Set aside until).*Do not charge the card. This basket is no longer set aside/);
  await till.photograph("festival-phone-not-set-aside");
  await till.tap("Declined, or not tried");
  await till.sees("12E", ".basket");
  await till.hasTaken(0);
});

test("after a crash a till says whom to ask for its seat, and that frees the seat", async () => {
  const browser = await launchOn("crashed");
  const before = await enrol("west-till", browser);
  const address = await before.address();
  await before.tap("16B");
  await before.pay("Card");
  await untilStepIsSaved(before);
  await browser.kill();
  const till = await visit(address, await launchOn("crashed"), before.wifi);
  await till.tap("Declined");
  const [, name] = /ask the office to release the earlier runs of ([\w-]+)\./.exec(await till.sees("nothing was sold")) ?? assert.fail("it names nobody");
  await till.photograph("festival-phone-stranded");
  await till.sees("Online · all sent");
  assert.match(await till.pay("Cash"), /No sale. Seat 16B.*ask the office to release it/);

  await until("a release", () => command("cluster", "release", name!, "--earlier-runs", "--accept-selling-twice").then(() => true, () => false));
  await until("the seat's sale", async () => (await till.tap("16B"), (await till.pay("Cash")).includes("Confirmed")));
});

test("a scanner's code is read after any button of the gate was pressed", async () => {
  const [till, gate] = [await enrol("west-till"), await enrol("gate-a")];
  await till.tap("13A");
  await till.pay("Cash");
  const code = await till.code();
  await gate.fill("Code", code, 1);
  await gate.sees(/^Welcome/, ".verdict");
  await till.taps("Refund", "Yes, refund");
  await gate.sees("got in, and is no longer valid");
  await gate.frame.focus(".flag button");
  await gate.tap("Dismiss");
  await gate.scans(code);
  await gate.sees(/^Void/, ".verdict");

  await gate.frame.focus(".wifi");
  await gate.scans("no-ticket");
  await gate.sees(/^Refused/, ".verdict");
  assert(await gate.has('.wifi[aria-checked="true"]'), "the scanner's Enter has pressed a button");
});

test("a till that is reloaded with no network says why it sells nothing", async () => {
  const till = await enrol("east-till");
  await till.hold("15A");
  await till.isInstalled();
  await till.switchWifi(false);
  assert.doesNotMatch(await till.text(), /holds none/);
  await till.reload();
  await till.sees("it holds none. Closing or reloading the page ends every hold.");
  await till.photograph("festival-phone-nothing-held");
});

test("tills that each refund or transfer one ticket with no network are told once they sync", async () => {
  const tills = [await enrol("west-till"), await enrol("east-till")] as const;
  const [west, east] = tills;
  await west.taps("14A", "14B", "14C", "14D", "14E");
  await west.fill("Customer's name", "Party");
  await west.pay("Cash");
  await west.tap("Next");
  await east.seesSeat("14A", "sold");
  for (const till of tills) await till.taps("Orders", "Party");
  const rowOf = async (till: Phone, seat: string): Promise<{ within: string }> => {
    await till.sees(seat, ".units");
    const index = await till.frame.$$eval(".units li", (rows, seat) => rows.findIndex((row) => row.innerText.includes(seat)), seat);
    return { within: `.units li:nth-child(${index + 1})` };
  };
  const refund = async (till: Phone, seat: string): Promise<void> => {
    await till.tap("Refund", await rowOf(till, seat));
    await till.taps("In cash", "Next");
    await till.sees(new RegExp(`^(?!.*${seat}).`), ".units");
  };
  const transfer = async (till: Phone, seat: string, name: string): Promise<void> => {
    await till.fill("New holder", name);
    await till.tap("Transfer", await rowOf(till, seat));
    await till.taps("Transfer anyway", "Next", "Party");
  };
  const whileApart = async (work: () => Promise<unknown>): Promise<void> => {
    for (const till of tills) await till.switchWifi(false);
    await work();
    for (const till of tills) await till.switchWifi(true);
  };

  // One ticket is passed on and then refunded, and another is refunded elsewhere. Neither is a clash.
  await whileApart(async () => (await transfer(west, "14D", "Dora"), await refund(west, "14D"), await refund(east, "14E")));
  for (const till of tills) assert.doesNotMatch(await till.sees("Paid back £90.00"), /Dismiss/);

  await whileApart(async () => {
    for (const till of tills) await refund(till, "14A");
    await transfer(west, "14B", "Ada");
    await transfer(east, "14B", "Grace");
    await transfer(west, "14C", "Emmy");
  });
  for (const till of tills) {
    await till.sees(/Refunded twice Order \w+ was paid back £45.00 too much/, ".flag");
    const [, loser] = /The one for (Ada|Grace) will not admit/.exec(await till.sees(/for (Ada|Grace)/, ".flag"))!;
    await till.sees(loser === "Ada" ? "Grace" : "Ada", ".units");
    assert.doesNotMatch(await till.text(".flag"), /Dora|Emmy/);
  }
  await west.photograph("festival-phone-clashes");
  while (await west.has(".flag")) await west.tap("Dismiss");
});
