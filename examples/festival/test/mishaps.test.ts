/** What goes wrong at a real till: double taps, reloads, lost answers, refunds of used tickets, hangs and revocation. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { Locator } from "playwright-core";
import { Device, Gate, Till } from "seamline";
import { DAY } from "../src/programme.js";
import {
  button, choose, command, directory, hasTaken, loseAnswer, open, openOnly, pay, photograph, printedTicket, sees, show, startApp, startCluster, tab, takings, until, whileHung,
} from "./festival.js";

let servers: number[];
let app: Awaited<ReturnType<typeof startApp>>;

before(async () => {
  servers = await startCluster();
  app = await startApp();
});

/** Taps twice at once, and again as soon as `next` appears. It is done in the page, so no slowness can space the taps out. */
async function doubleTap(target: Locator, next: string): Promise<void> {
  await target.and(target.page().locator(":enabled")).evaluate((element, next) => {
    const { x, y, width, height } = element.getBoundingClientRect();
    const tap = () => (document.elementFromPoint(x + width / 2, y + height / 2) as HTMLElement).click();
    const observer = new MutationObserver(() => {
      if (!document.body.textContent.includes(next)) return;
      observer.disconnect();
      tap();
    });
    observer.observe(document.body, { childList: true, characterData: true, subtree: true });
    tap();
    tap();
  }, next);
}

/** A till's screen shows no scan. So the office lists an item once it has seen one, and no server has that listing without its cause. */
async function hearsOfTheEntry(id: string, seat: string): Promise<void> {
  const token = await command("token", "--home", "north", "--name", "manager", "--role", "operator");
  await using office = await Device.open(join(directory, "manager"), { token });
  const list = await Gate.open(office, DAY);
  const isInside = async () => (await list.tickets()).some((it) => "scans" in it && it.scans.length > 0 && it.lines.some((line) => line.seats.includes(seat)));
  await until("the entry at the office", async () => (await isInside()) || setTimeout(20, false));
  await until("a listing", () => new Till(office).setItem("north", "tea", { title: "Mint tea", price: 300, unlimited: true }).then(() => true, () => false));
  const [page, till] = await openOnly(id);
  await button(till, "Mint tea").waitFor();
  await page.close();
}

test("the second tap of a double tap presses nothing", async () => {
  const [page, till] = await openOnly("west-till");
  const before = await takings(till);
  for (const tender of ["Cash", "Card"]) {
    await choose(till, "Field pass");
    if (tender === "Card") {
      await doubleTap(button(till, "Card"), "Charge");
      await doubleTap(button(till, "Approved"), "Confirmed");
    } else {
      await doubleTap(button(till, "Cash"), "Confirmed");
    }
    await button(till, "Next").and(page.locator(":enabled")).waitFor();
    await sees(till, `Confirmed · £25.00 ${tender.toLowerCase()}`);
    await button(till, "Next").click();
  }
  await hasTaken(till, before + 50);
});

test("a reload shows the sale that was made, whether or not its answer had come", async () => {
  const [page, till] = await openOnly("west-till");
  const before = await takings(till);
  const reloadAfter = async (label: string, action: string, expected: string) => {
    const { done } = await loseAnswer(page, action, "silence");
    await button(till, label).click();
    await done;
    for (let reloads = 0; reloads < 2; reloads++) {
      await page.reload();
      await sees(till, expected);
    }
  };
  await choose(till, "Field pass");
  await reloadAfter("Cash", "sell", "Confirmed · £25.00 cash");
  await printedTicket(till);
  await button(till, "Next").click();
  await choose(till, "13B");
  await reloadAfter("Card", "reserve", "Charge £45.00");
  await reloadAfter("Approved", "confirm", "Confirmed · £45.00 card");
  await printedTicket(till);
  await hasTaken(till, before + 70);
});

test("a lost answer still ends in a ticket that admits, and in the sum to give back", async () => {
  const [page, till] = await openOnly("east-till");
  const [gatePage, gate] = await openOnly("gate-a");
  const before = await takings(till);
  for (const action of ["sell", "reserve", "confirm", "refund", "void"]) await loseAnswer(page, action, "reset");
  for (const [tender, undo, advice] of [["Cash", "Void", "Voided"], ["Card", "Refund", "Refunded"]] as const) {
    await choose(till, "Field pass");
    await button(till, tender).click();
    if (tender === "Card") await button(till, "Approved").click();
    await sees(till, `Confirmed · £25.00 ${tender.toLowerCase()}`);
    await loseAnswer(gatePage, "scan", "reset");
    await show(gate, await printedTicket(till));
    await sees(gate.getByRole("status"), "Welcome");
    await hasTaken(till, before + 25);

    await button(till, undo).click();
    await button(till, "Yes, ").click();
    await sees(till, `${advice}. Give back £25.00.`);
    await hasTaken(till, before);
    await button(till, "Next").click();
    if (undo === "Void") await button(till, "Clear").click();
  }
});

test("a double tap or a double read at a gate is one entry, and refunding a used ticket comes with a warning", async () => {
  const [page, till] = await openOnly("west-till");
  const [gatePage, gate] = await openOnly("gate-b");
  const scans = new Map<string, string>();
  gatePage.on("request", (it) => it.url().endsWith("/scan") && scans.set(it.postDataJSON().id, it.postDataJSON().code));
  await choose(till, "13A");
  await button(till, "Cash").click();
  await sees(till, /Online · all sent[^]*Confirmed/);
  const scan = button(gate.getByRole("listitem").filter({ hasText: "13A" }), "Scan");
  await scan.scrollIntoViewIfNeeded();
  await doubleTap(scan, "Welcome");
  await sees(gate, /Online · all sent[^]*Welcome\s*main-stage 13A/);

  await hearsOfTheEntry("west-till", "13A");
  await button(till, "Refund").click();
  await sees(till, "Refund £45.00 cash?");
  await sees(till, "A ticket has already been used to get in.");
  await photograph(page, "festival-phone-refund");
  await button(till, "Yes, refund").click();
  const flag = gate.getByRole("alert").filter({ hasText: "Void main-stage 13A got in, and is no longer valid" });
  await flag.waitFor();
  await sees(gate.getByRole("status"), "Welcome");
  assert.equal(await gate.getByText("got in twice").count(), 0);
  await photograph(gatePage, "festival-phone-refunded");
  await button(flag, "Dismiss").click();
  await flag.waitFor({ state: "detached" });

  await gate.getByLabel("Code").evaluate((input: HTMLInputElement, code) => {
    for (let reads = 0; reads < 2; reads++) {
      input.value = code;
      input.dispatchEvent(new KeyboardEvent("keydown", { key: "Enter" }));
    }
  }, `${[...scans.values()][0]} `);
  await sees(gate.getByRole("status"), "Void");
  assert.equal(scans.size, 2);
});

test("while the servers hang a till sells what it holds, and gives up on what it does not", async () => {
  const [, till] = await openOnly("east-till");
  const before = await takings(till);
  await button(till, "13G").and(till.locator(".held")).waitFor();
  await button(till, "11A").click();
  await whileHung(servers, async () => {
    await button(till, "Cash").click();
    await sees(till, /No sale. (No answer in time|Seat 11A is not held)/);
    await choose(till, "13G");
    await button(till, "Clear").click();
    await choose(till, "13G");
    await button(till, "Card").click();
    await button(till, "Approved").click();
    await sees(till, /(No uplink|Connecting) · \d+ saved here[^]*Confirmed · £45.00 card/);
  });
  await sees(till, "Online · all sent");
  await hasTaken(till, before + 45);
});

test("while the app hangs its screens say so, and a sale that was under way is made once", async () => {
  const [page, till] = await openOnly("east-till");
  const before = await takings(till);
  await choose(till, "13H");
  const warning = page.getByText("The app does not answer");
  await whileHung([app.process], async () => {
    await button(till, "Cash").click();
    await warning.waitFor();
    await sees(till, "Do not ring it up again");
    await photograph(page, "festival-phone-hung");
  });
  await sees(till, "Confirmed · £45.00 cash");
  await warning.waitFor({ state: "hidden" });
  await hasTaken(till, before + 45);
});

test("a revoked till says so, and to reverse a charge, and the other sells on, also after a restart", async () => {
  for (const isFirstRun of [true, false]) {
    if (!isFirstRun) app = await app.stop().then(startApp);
    const page = await open("", 1500, 840);
    const handheld = (name: string) => page.getByRole("region", { name });
    const [west, east] = [handheld("West box office"), handheld("East box office")];
    if (isFirstRun) {
      await choose(west, "15A");
      assert.match(await pay(west, "Card"), /Charge/);
    }
    for (const [id, name] of [["west-till", "West box office"], ["gate-a", "Gate A"]] as const) {
      if (isFirstRun) await command("cluster", "revoke", id);
      await sees(handheld(name), "This handheld is revoked");
    }
    if (isFirstRun) {
      await button(west, "Approved").click();
      await sees(west, "No sale. Reverse the charge of £45.00");
      await photograph(page, "festival-revoked");
      await button(west, "Next").click();
    }
    assert.equal(await button(west, "Cash").count(), 0);
    await choose(east, "Poster");
    await button(east, "Cash").click();
    await sees(east, "Confirmed · £8.00 cash");
    await tab(east, "Takings");
    await sees(east, "The servers' figure for this till matches");
  }
});
