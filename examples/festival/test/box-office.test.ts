/** The catalog, card payments, and the way back to a sale. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { before, test } from "node:test";
import { Device, Till } from "seamline";
import {
  button, choose, command, directory, hasTaken, loseAnswer, openOnly, pay, photograph, printedTicket, sees, startApp, startCluster, switchWifi, tab, takings, until, verdictOn,
} from "./festival.js";

before(async () => {
  await startCluster();
  await startApp();
});

test("a seat is nobody else's while its card is charged, and a declined card sells nothing", async () => {
  const [westPage, west] = await openOnly("west");
  const [eastPage, east] = await openOnly("east");
  await button(west, "12E").click();
  assert.match(await pay(west, "Card"), /Charge £45.00/);
  await photograph(westPage, "festival-phone-card");

  await choose(east, "Hoodie");
  await choose(east, "13F");
  await button(east, "12E").click();
  assert.match(await pay(east, "Cash"), /No sale. Seat 12E is with another till/);
  await sees(east.locator(".basket"), /^\s*13F, 1 × Hoodie/);
  await photograph(eastPage, "festival-phone-till");
  assert(await east.locator(".body").evaluate((body) => body.scrollWidth <= body.clientWidth), "the seat map overflows");
  assert.match(await pay(east, "Cash"), /Confirmed · £83.00/);
  const handover = (await east.getByText("Hand over 1 × Hoodie").boundingBox())!;
  assert(handover.y < (await east.getByRole("article").boundingBox())!.y, "the goods come before the tickets");
  await photograph(eastPage, "festival-phone-ticket");
  await button(east, "Next").click();

  await loseAnswer(westPage, "cancel", "reset");
  await button(west, "Declined").click();
  await sees(west, "The card was declined, and nothing was sold");
  await hasTaken(west, 0);
  await sees(west.locator(".basket"), "12E");
  // The seat may be on its way to the till that asked for it.
  await until("the seat's sale", async () => {
    if ((await pay(west, "Cash")).includes("Confirmed")) return true;
    await button(west, "12E").click();
    return false;
  });
  await hasTaken(west, 45);
  await button(east, "12E").and(eastPage.locator(".sold:disabled")).waitFor();
});

test("another till finds an order by part of a name, and with no network reprints, transfers and refunds it", async () => {
  const [, west] = await openOnly("west-till");
  const [page, east] = await openOnly("east-till");
  const [, gate] = await openOnly("gate-a");
  await choose(west, "14A");
  await west.getByLabel("Customer's name").fill("Zoë <b>Müller</b>");
  await button(west, "Cash").click();
  const original = await printedTicket(west);
  await button(east, "14A").and(page.locator(".sold")).waitFor();
  await switchWifi(east, false);

  await tab(east, "Orders");
  await button(east, "No name").first().waitFor();
  await photograph(page, "festival-phone-orders");
  await east.getByLabel("Find an order").fill("mull zoe");
  await button(east, "No name").first().waitFor({ state: "detached" });
  const openOrder = () => button(east, "Zoë <b>Müller</b>").click();
  await openOrder();
  await button(east, "Reprint").click();
  const copy = await printedTicket(east);
  await button(east, "Next").click();

  await openOrder();
  await button(east, "Transfer").click();
  await sees(east, "Type the new holder's name first.");
  await east.getByLabel("New holder").fill("Grace");
  await photograph(page, "festival-phone-order");
  await loseAnswer(page, "transfer", "reset");
  await button(east, "Transfer").click();
  await button(east, "Transfer anyway").click();
  await sees(east, "Transferred to Grace");
  const transferred = await printedTicket(east);
  await button(east, "Next").click();
  await switchWifi(east, true);
  assert.equal(await verdictOn(gate, transferred), "Welcome");
  for (const old of [original, copy]) await until("the transfer at the gate", async () => (await verdictOn(gate, old)) === "Void");

  await switchWifi(east, false);
  await tab(east, "Orders");
  await east.getByLabel("Find an order").fill("grac");
  await openOrder();
  await button(east, "Refund").click();
  await button(east, "In cash").click();
  await sees(east, "Refunded. Give back £45.00.");
});

test("a price, a closing and a new item reach the till from the catalog", async () => {
  const [, till] = await openOnly("west-till");
  const before = await takings(till);
  const token = await command("token", "--home", "north", "--name", "manager", "--role", "operator");
  await using office = await Device.open(join(directory, "manager"), { token });
  const changes = { poster: { price: 500 }, hoodie: { closed: true }, tea: { title: "Mint tea", price: 300, unlimited: true } };
  for (const [item, change] of Object.entries(changes)) {
    await until("a listing", () => new Till(office).setItem("north", item, change).then(() => true, () => false));
  }
  await sees(button(till, "Poster"), "£5.00");
  await sees(button(till, "Hoodie").and(till.locator(":disabled")), "closed");
  await choose(till, "Poster");
  await button(till, "Mint tea").click();
  await button(till, "Cash").click();
  await sees(till, /Confirmed · £8.00 cash[^]*Hand over 1 × Mint tea/);
  await hasTaken(till, before + 8);
});
