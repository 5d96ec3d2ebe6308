/** Answers and changes that reach a screen late, and orders that must be found again. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { before, test } from "node:test";
import { Device, Till } from "seamline";
import { button, choose, command, directory, openOnly, pay, sees, startApp, startCluster, switchWifi, tab, until } from "./festival.js";

let app: Awaited<ReturnType<typeof startApp>>;

before(async () => {
  await startCluster();
  app = await startApp();
});

test("an answer that comes after another page has seen the customer through asks for no second charge", async () => {
  const [page, till] = await openOnly("west-till");
  await choose(till, "Hoodie");
  let deliver = () => {};
  const isLet = new Promise<void>((resolve) => (deliver = resolve));
  await page.route("**/reserve", async (route) => {
    const response = await route.fetch();
    await isLet;
    await route.fulfill({ response });
  });
  await button(till, "Card").click();
  await sees(till, "One moment");
  const second = await page.context().newPage();
  await second.goto(page.url());
  await button(second.getByRole("region"), "Approved").click();
  await button(second.getByRole("region"), "Next").click();
  await sees(till, "Tap a seat or an item");
  const answered = page.waitForEvent("requestfinished", (request) => request.url().endsWith("/reserve"));
  deliver();
  await answered;
  await tab(till, "Takings");
  await tab(till, "Sell");
  assert.doesNotMatch(await till.innerText(), /Charge/);
});

test("a scanner's second line ending leaves the verdict", async () => {
  const [page, till] = await openOnly("west-till");
  const [, gate] = await openOnly("gate-a");
  await choose(till, "Field pass");
  const sold = page.waitForResponse("**/sell");
  await pay(till, "Cash");
  await gate.getByLabel("Code").fill((await (await sold).json()).codes[0].code);
  await gate.getByLabel("Code").press("Enter");
  await sees(gate, "Welcome");
  await gate.getByLabel("Code").press("Enter");
  assert.equal(await gate.getByRole("status").locator("strong").innerText(), "Welcome");
});

test("a sale with no name is found by its seat and by its id, and the latest is first after a restart", async () => {
  let [, till] = await openOnly("west-till");
  const seats = ["13A", "13B", "13C", "13D"];
  let id = "";
  for (const seat of seats) {
    await choose(till, seat);
    await pay(till, "Cash");
    id = await till.locator(".ticket code").innerText();
    await button(till, "Next").click();
  }
  await app.stop();
  app = await startApp();
  [, till] = await openOnly("west-till");
  await tab(till, "Orders");
  await sees(till.locator(".orders"), /^\s*No name\s*Main Stage 13D.*13C.*13B.*13A/s);
  for (const [text, seat] of [["13b", "13B"], [id, "13D"]] as const) {
    await till.getByLabel("Find an order").fill(text);
    await sees(till.locator(".orders"), new RegExp(`^\\s*No name\\s*Main Stage ${seat}\\s*$`));
  }
});

test("an offline transfer and the refund after it both warn, and an open order follows another till's refund", async () => {
  const [[, west], [, east]] = [await openOnly("west-till"), await openOnly("east-till")];
  for (const seat of ["15A", "15B"]) await choose(west, seat);
  await west.getByLabel("Customer's name").fill("Ada");
  await pay(west, "Cash");
  await sees(west, "1 of 2");
  await button(west, "Next").click();
  await switchWifi(west, false);
  await tab(west, "Orders");
  await button(west, "Ada").click();
  await west.getByLabel("New holder").fill("Grace");
  await button(west, "Transfer").first().click();
  await sees(west, "cannot find out just now whether the ticket has been used");
  await button(west, "Transfer anyway").click();
  await button(west, "Next").click();
  await switchWifi(west, true);
  await tab(east, "Orders");
  await button(east, "Ada").click();
  await sees(east, "Grace");
  await button(west, "Ada").click();
  await button(west, "Refund").click();
  await sees(west, "also voids what was transferred to Grace");
  await button(west, "In cash").click();
  await sees(east, "Ada · refunded");
});

test("a ticket has the catalog's title, a deleted item leaves the basket, and Clear forgets the name", async () => {
  const token = await command("token", "--home", "north", "--name", "manager", "--role", "operator");
  await using office = await Device.open(join(directory, "manager"), { token });
  const catalog = new Till(office);
  const succeeds = (work: Promise<unknown>) => work.then(() => true, () => false);
  await until("a title", () => succeeds(catalog.setItem("north", "field-pass", { title: "Meadow pass" })));
  await until("a listing", () => succeeds(catalog.setItem("north", "tea", { title: "Mint tea", price: 300, unlimited: true })));
  const [, till] = await openOnly("east-till");
  await button(till, "Mint tea").click();
  await till.getByLabel("Customer's name").fill("Bo");
  await button(till, "Clear").click();
  assert.equal(await till.getByLabel("Customer's name").inputValue(), "");
  await button(till, "Mint tea").click();
  await choose(till, "Meadow pass");
  await until("a deletion", () => succeeds(catalog.deleteItem("north", "tea")));
  await button(till, "Mint tea").waitFor({ state: "detached" });
  await sees(till.locator(".basket b"), "£25.00");
  assert.match(await pay(till, "Cash"), /Confirmed · £25.00/);
  await sees(till.locator(".ticket"), "Meadow pass");
});
