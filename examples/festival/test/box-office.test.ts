/** The catalog, payments, and the way back to a sale. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { Till } from "seamline";
import { enrol, openNative, startFestival } from "./festival.js";
import { type Phone, until } from "./phone.js";

before(startFestival);

const succeeds = (work: Promise<unknown>): Promise<boolean> => work.then(() => true, () => false);
const edgeOf = (phone: Phone, selector: string, edge: "top" | "bottom"): Promise<number> =>
  phone.frame.evaluate((selector, edge) => [...document.querySelectorAll(selector)].at(-1)!.getBoundingClientRect()[edge], selector, edge);

test("a seat is nobody else's while its card is charged, and a declined card sells nothing", async () => {
  const [west, east] = [await enrol("west-till"), await enrol("east-till")];
  await west.tap("12E");
  assert.match(await west.pay("Card"), /Charge £45.00/);
  await west.photograph("festival-phone-card");

  await east.hold("Hoodie", "13F");
  await east.taps("Hoodie", "13F", "12E");
  assert.match(await east.pay("Cash"), /No sale. Seat 12E is with another till/);
  await east.sees(/^13F, 1 × Hoodie/, ".basket");
  await east.photograph("festival-phone-till");
  assert(await east.frame.$eval(".body", (body) => body.scrollWidth <= body.clientWidth), "the seat map overflows");
  assert.match(await east.pay("Cash"), /Confirmed · £83.00.*Hand over 1 × Hoodie/);
  assert((await edgeOf(east, ".handover", "top")) < (await edgeOf(east, "article", "top")), "the goods come before the tickets");
  await east.photograph("festival-phone-ticket");
  await east.tap("Next");

  await west.interceptAnswer("lose");
  await west.tap("Declined");
  await west.sees("The card was declined, and nothing was sold");
  await west.hasTaken(0);
  await west.sees("12E", ".basket");
  // The seat may be on its way to the till that asked for it.
  await until("the seat's sale", async () => (await west.pay("Cash")).includes("Confirmed") || west.tap("12E"));
  await west.hasTaken(45);
  await east.seesSeat("12E", "sold");
});

test("a party pays part in cash and tips on the card, is found by seat, id and time, and has one ticket refunded", async () => {
  const [till, gate] = [await enrol("west-till"), await enrol("gate-a")];
  await till.hold("11A", "11B", "11C");
  await till.taps("11A", "11B", "11C", "Tip or split", "10%");
  await till.fill("Cash given", "a tenner");
  await till.sees("Type an amount such as 12.50.");
  await till.fill("Cash given", "200");
  await till.sees("To pay £148.50 Cash given Change £51.50");
  await till.fill("Cash given", "50");
  await till.sees("On the card £98.50");
  await till.photograph("festival-phone-split");
  await till.tap("Take payment");
  await till.sees("Charge £98.50 to the card and take £50.00 in cash");
  await till.tap("Approved");
  await till.sees("Confirmed · £50.00 cash + £98.50 card, with a £13.50 tip");
  const [id] = (await till.text(".ticket code")).split(" ");
  const codes = await till.frame.evaluate(() => (JSON.parse(localStorage.getItem("queue")!) as { code: string }[]).map(({ code }) => code));
  await till.taps("Next", "Takings");
  await till.sees(/£135\.00 Amara card and £13\.50 in tips £85\.00 Amara cash £50\.00/, '[aria-label="This till"]');
  await till.photograph("festival-phone-takings");

  await till.switchWifi(false);
  await till.tap("Orders");
  const party = /^No name (\d\d:\d\d) Main Stage 11A, Main Stage 11B, Main Stage 11C/;
  const [, time] = party.exec(await till.sees(party, ".orders"))!;
  const hoursLater = `${(Number(time!.slice(0, 2)) + 12) % 24}${time!.slice(2)}`;
  for (const [text, miss] of [["11b", "11K"], [id!.slice(0, 6).toLowerCase(), "ZZZZZZZZ"], [time!, hoursLater]]) {
    await till.fill("Find an order", miss!);
    await till.sees("No order matches.");
    await till.fill("Find an order", text!);
    await till.sees(party, ".orders");
  }
  await till.tap("No name");
  await till.photograph("festival-phone-party");
  await till.interceptAnswer("lose");
  await till.tap("Refund", { within: ".units li:nth-child(2)" });
  await till.sees("Refund £45.00? Main Stage 11B");
  await till.tap("To card");
  await till.sees("Give back £45.00");
  await till.tap("Next");
  await till.sees(/^Main Stage 11A(?!.*11B).*Main Stage 11C/, ".units");
  await till.hasTaken(90);
  await till.switchWifi(true);
  await until("the refund at the gate", async () => (await gate.fill("Code", codes[1]!, 1), (await gate.text(".verdict")).startsWith("Void")));
  await gate.fill("Code", codes[2]!, 1);
  await gate.sees(/Welcome main-stage 11C/i, ".verdict");
});

test("a void gives back each tender, and the tip", async () => {
  const till = await enrol("east-till");
  await till.hold("Poster");
  await till.taps("Poster", "Tip or split");
  await till.fill("Tip", "1");
  await till.fill("Cash given", "8");
  await till.taps("Take payment", "Approved", "Void", "Yes, void");
  await till.sees("Voided. Give back £8.00 cash and £1.00 card.");
  await till.hasTaken(0);
});

test("another till finds an order by part of a name, and with no network reprints, transfers and refunds it", async () => {
  const [west, east, gate] = [await enrol("west-till"), await enrol("east-till"), await enrol("gate-a")];
  await west.tap("14A");
  await west.fill("Customer's name", "Zoë <b>Müller</b>");
  await west.pay("Cash");
  const original = await west.picture();
  await east.seesSeat("14A", "sold");
  await east.switchWifi(false);

  await east.tap("Orders");
  await east.sees("No name", ".orders");
  await east.photograph("festival-phone-orders");
  await east.fill("Find an order", "mull zoe");
  await east.sees(/^(?!.*No name)Zoë/, ".orders");
  await east.taps("Zoë <b>Müller</b>", "Reprint");
  const copy = await east.picture();
  await east.taps("Next", "Zoë", "Transfer");
  await east.sees("Type the new holder's name first.");
  await east.fill("New holder", "Grace");
  await east.interceptAnswer("lose");
  await east.tap("Transfer");
  await east.sees("cannot find out just now whether the ticket has been used");
  await east.tap("Transfer anyway");
  await east.sees("Transferred to Grace");
  const transferred = await east.picture();
  await east.tap("Next");
  await east.switchWifi(true);
  assert.match(await gate.photographs(transferred), /^Welcome/);
  for (const old of [original, copy]) await until("the transfer at the gate", async () => (await gate.photographs(old)).startsWith("Void"));

  // An open order follows the other till's refund.
  await west.taps("Next", "Orders", "Zoë");
  await west.sees("Grace");
  await east.switchWifi(false);
  await east.fill("Find an order", "grac");
  await east.taps("Zoë", "Refund all");
  await east.sees("also voids what was transferred to Grace");
  await east.tap("In cash");
  await east.sees("Refunded. Give back £45.00.");
  await east.switchWifi(true);
  await west.sees("</b> · refunded");
});

test("the latest order is first, also after a reload", async () => {
  const till = await enrol("west-till");
  for (const seat of ["13A", "13B", "13C", "13D"]) {
    await till.tap(seat);
    await till.pay("Cash");
    await till.tap("Next");
  }
  await till.reload();
  await till.tap("Orders");
  await till.sees(/^No name \S+ Main Stage 13D.*13C.*13B.*13A/, ".orders");
});

test("a small phone shows the buttons and a whole code, and a print has only the tickets", async () => {
  const till = await enrol("east-till");
  await till.page.setViewport({ width: 320, height: 568 });
  await till.tap("15F");
  await till.photograph("festival-phone-small");
  assert((await edgeOf(till, ".pair", "bottom")) <= (await edgeOf(till, ".body", "bottom")), "the buttons are out of sight");
  await till.pay("Cash");
  await till.page.setViewport({ width: 360, height: 640 });
  await until("the whole code", async () => (await edgeOf(till, "svg", "bottom")) <= (await edgeOf(till, ".tickets", "bottom")));
  await till.frame.evaluate(() => {
    for (const rule of document.styleSheets[0]!.cssRules) if (rule instanceof CSSMediaRule && rule.media.mediaText === "print") rule.media.mediaText = "all";
  });
  assert.match(await till.text(), /^Brightwater · sunday Main Stage 15F \w+$/i);
});

test("a price, a title, a closing, a new item and a deletion reach the till from the catalog", async () => {
  const [till, catalog] = [await enrol("west-till"), new Till(await openNative("operator"))];
  const changes = {
    poster: { price: 500 },
    hoodie: { closed: true },
    "field-pass": { title: "Meadow pass" },
    tea: { title: "Mint tea", price: 300, unlimited: true },
  };
  for (const [item, change] of Object.entries(changes)) await until("a listing", () => succeeds(catalog.setItem("north", item, change)));
  await till.sees("Poster £5.00");
  await till.sees("Hoodie £38.00 closed", ".goods :disabled");
  await till.taps("Poster", "Mint tea");
  assert.match(await till.pay("Cash"), /Confirmed · £8.00 cash.*Hand over 1 × Mint tea/);
  await till.hasTaken(8);

  await till.taps("Next", "Mint tea");
  await till.fill("Customer's name", "Bo");
  await till.tap("Clear");
  assert.equal(await till.frame.$eval(".extras input", (input) => input.value), "");
  await till.taps("Mint tea", "Meadow pass");
  await until("a deletion", () => succeeds(catalog.deleteItem("north", "tea")));
  await till.sees(/^1 × Meadow pass £25.00$/, ".basket");
  assert.match(await till.pay("Cash"), /Confirmed · £25.00/);
  await till.sees("Meadow pass", ".ticket");
});
