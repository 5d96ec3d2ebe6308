/** What goes wrong at a real till: double taps, lost answers, used tickets, hangs and revocation. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { Gate } from "seamline";
import { DAY } from "../src/programme.js";
import { command, enrol, openNative, startFestival, whileHung } from "./festival.js";
import { type Phone, until } from "./phone.js";

let servers: number[];

before(async () => {
  servers = [...(await startFestival()).values()];
});

/** A till's screen shows no scan, so the cashier asks until it warns. */
async function untilWarned(till: Phone): Promise<void> {
  await until("a warning", async () => {
    await till.tap("Refund");
    return (await till.sees("Keep the sale")).includes("already been used") || till.tap("Keep the sale");
  });
}

async function revoke(phone: Phone, post: string): Promise<void> {
  const id = await phone.frame.evaluate(`import("/seamline/browser/page.js").then(({ Device }) => Device.open("${post}")).then((it) => it.id)`);
  await command("cluster", "revoke", String(id));
  await phone.sees("This handheld is revoked");
}

test("the second tap of a double tap presses nothing", async () => {
  const till = await enrol("west-till");
  await till.hold("Field pass", "Field pass");
  for (const tender of ["Cash", "Card"]) {
    await till.tap("Field pass");
    if (tender === "Card") await till.tap("Card", { next: "Charge" });
    await till.tap(tender === "Card" ? "Approved" : "Cash", { next: "Confirmed" });
    await till.sees("Next", "button:enabled");
    await till.sees(`Confirmed · £25.00 ${tender.toLowerCase()}`);
    await till.tap("Next");
  }
  await till.hasTaken(50);
});

test("a lost answer still ends in a ticket that admits, and in the sum to give back", async () => {
  const [till, gate] = [await enrol("east-till"), await enrol("gate-a")];
  const tapAndLose = async (label: string): Promise<void> => {
    const made = await till.interceptAnswer("lose");
    await till.tap(label);
    await made();
  };
  await till.hold("Field pass", "Field pass");
  for (const [tender, undo] of [["Cash", "Void"], ["Card", "Refund"]] as const) {
    await till.tap("Field pass");
    await tapAndLose(tender);
    if (tender === "Card") await tapAndLose("Approved");
    await till.sees(`Confirmed · £25.00 ${tender.toLowerCase()}`);
    await gate.interceptAnswer("lose");
    assert.match(await gate.photographs(await till.picture()), /^Welcome/);
    await till.hasTaken(25);

    await till.tap(undo);
    await tapAndLose("Yes, ");
    await till.sees("Give back £25.00");
    await till.hasTaken(0);
    await till.tap("Next");
    if (undo === "Void") await till.tap("Clear");
  }
});

test("a double read at a gate is one entry, and refunding a used ticket comes with a warning", async () => {
  const [till, gate, list] = [await enrol("west-till"), await enrol("gate-b"), await Gate.open(await openNative("gate"), DAY)];
  await till.tap("13A");
  await till.pay("Cash");
  await gate.fill("Code", await till.code(), 2);
  await gate.sees(/Online · all sent.*Welcome main-stage 13A/i);
  // Some scanners end a code with two line endings.
  await gate.fill("Code", "", 1);
  assert.match(await gate.text(".verdict"), /^Welcome/);

  await untilWarned(till);
  await till.sees("Refund £45.00 cash? A ticket has already been used to get in.");
  await till.photograph("festival-phone-refund");
  await till.tap("Yes, refund");
  await gate.sees("Void main-stage 13A got in, and is no longer valid");
  assert.match(await gate.text(), /^(?!.*got in twice).*Welcome/);
  await gate.photograph("festival-phone-refunded");
  while (await gate.has(".flag")) await gate.tap("Dismiss");

  await gate.fill("Code", `${await till.code()} `, 2);
  await gate.sees(/^Void/, ".verdict");
  await gate.sees("Online · all sent");
  const verdicts = async (): Promise<string> =>
    (await list.tickets()).flatMap((it) => ("scans" in it && it.lines[0]?.seats[0] === "13A" ? it.scans.map(({ verdict }) => verdict) : [])).sort().join();
  await until("both scans", async () => (await verdicts()).includes("void"));
  assert.equal(await verdicts(), "admitted,void");
});

test("a used ticket is transferred only after a warning, and a gate's flag names its seat once", async () => {
  const [till, gate] = [await enrol("west-till"), await enrol("gate-a")];
  await till.tap("14B");
  await till.fill("Customer's name", "O'Neil");
  await till.pay("Cash");
  assert.match(await gate.photographs(await till.picture()), /^Welcome/);
  await untilWarned(till);
  await till.taps("Keep the sale", "Next", "Orders");
  await till.fill("Find an order", "o’neil");
  await till.sees(/^O'Neil \S+ Main Stage 14B$/, ".orders");
  await till.tap("O'Neil");
  await till.fill("New holder", "Grace");
  await till.tap("Transfer");
  await till.sees("This ticket has already been used to get in.");
  await till.taps("Transfer anyway", "Next", "O'Neil", "Refund all", "In cash");
  assert.equal((await gate.sees("14B", ".flag")).match(/14B/g)!.length, 1);
});

test("an offline void says that its seat must wait, and the seat sells again once the till is online", async () => {
  const till = await enrol("west-till");
  await till.hold("14A");
  await till.switchWifi(false);
  await till.taps("14A", "Cash", "Void", "Yes, void");
  await till.sees("14A can be sold again once this till is online.");
  await till.tap("Next");
  await till.switchWifi(true);
  await until("the seat's sale", async () => (await till.tap("14A"), (await till.pay("Cash")).includes("Confirmed")));
});

test("a charge that has outlived its reservation is called off", async () => {
  const till = await enrol("east-till");
  await till.tap("Hoodie");
  await till.pay("Card");
  await till.frame.evaluate((now) => void (Date.now = () => now), Date.now() + 11 * 60_000);
  await till.sees("Do not charge the card.");
  await till.tap("Declined");
});

test("while the servers hang a till sells what it holds, and gives up on what it does not", async () => {
  const till = await enrol("east-till");
  await till.hold("13G");
  await till.tap("11A");
  await whileHung(servers, async () => {
    await till.tap("Cash");
    await till.sees(/No sale. (No answer in time|Seat 11A is not held)/);
    await till.taps("Clear", "13G", "Card", "Approved");
    await till.sees(/Offline · \d+ saved here.*Confirmed · £45.00 card/);
  });
  await till.sees("Online · all sent");
  await till.hasTaken(45);
});

test("while its device hangs a screen says so, and a sale that was under way is made once", async () => {
  const till = await enrol("east-till");
  await till.hold("13H");
  await till.tap("13H");
  await till.frame.evaluate(`{
    const [{ postMessage }, held] = [Worker.prototype, []];
    Worker.prototype.postMessage = function (message) { held.push([this, message]); };
    window.thaw = () => { Worker.prototype.postMessage = postMessage; for (const [worker, message] of held) worker.postMessage(message); };
  }`);
  await till.tap("Cash");
  await till.sees(/The device does not answer.*Do not ring it up again/);
  await till.frame.evaluate("thaw()");
  await till.sees(/^(?!.*does not answer).*Confirmed · £45.00 cash/);
  await till.hasTaken(45);
});

test("a revoked till says so, and to reverse a charge, and the other sells on, also after a reload", async () => {
  const [west, east, gate] = [await enrol("west-till"), await enrol("east-till"), await enrol("gate-a")];
  await west.tap("15A");
  assert.match(await west.pay("Card"), /Charge/);
  await revoke(west, "west-till");
  await revoke(gate, "gate-a");
  await west.tap("Approved");
  await west.sees("No sale. Reverse the charge of £45.00");
  await west.photograph("festival-phone-revoked");
  await west.tap("Next");
  for (const isReloaded of [false, true]) {
    if (isReloaded) for (const phone of [west, east, gate]) await phone.reload();
    for (const phone of [west, gate]) await phone.sees("This handheld is revoked");
    assert.doesNotMatch(await west.text(), /Cash/);
    await east.tap("Poster");
    assert.match(await east.pay("Cash"), /Confirmed · £8.00 cash/);
    await east.taps("Next", "Takings");
    await east.sees("The servers' figure for this till matches");
    await east.tap("Sell");
  }
});
