/** What goes wrong at a real till: double taps, reloads, lost answers, refunds of used tickets, and revocation. */

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { test } from "node:test";
import type { Locator, Page } from "playwright-core";
import { app, button, open, photograph, sees, show } from "./demo.js";

async function openTill(id: string): Promise<[Page, Locator]> {
  const page = await open(`?only=${id}`, 360, 740);
  await sees(page.getByRole("region"), "Online");
  return [page, page.getByRole("region")];
}

/** In pounds, from the till's own disk. */
async function takings(till: Locator): Promise<number> {
  await till.getByRole("tab", { name: "Takings" }).click();
  const total = await till.getByRole("table", { name: "This till" }).locator("caption b").innerText();
  await till.getByRole("tab", { name: "Sell" }).click();
  return Number(total.replace(/[£,]/g, ""));
}

/** The next request of this kind is carried out, and its answer is lost, or else never comes. Resolves once it is done. */
async function loseAnswer(page: Page, action: string, how: "reset" | "silence"): Promise<{ done: Promise<void> }> {
  let resolve = () => {};
  const done = new Promise<void>((it) => (resolve = it));
  await page.route(`**/${action}`, async (route) => {
    await route.fetch();
    if (how === "reset") await route.abort();
    resolve();
  }, { times: 1 });
  return { done };
}

test("the second tap of a double tap presses nothing", async () => {
  const [page, till] = await openTill("west-till");
  const before = await takings(till);
  for (const tender of ["Cash", "Card"]) {
    await button(till, "Field pass").click();
    const { x, y, width, height } = (await button(till, tender).boundingBox())!;
    // In the page, so that the second tap follows the receipt at once, however slow this machine is.
    await page.evaluate(([x, y]) => {
      const tap = () => (document.elementFromPoint(x!, y!) as HTMLElement).click();
      const observer = new MutationObserver(() => {
        if (!document.querySelector(".ticket")) return;
        observer.disconnect();
        tap();
      });
      observer.observe(document.body, { childList: true, subtree: true });
      tap();
    }, [x + width / 2, y + height / 2]);
    await button(till, "Next").and(page.locator(":enabled")).waitFor();
    await sees(till, `Confirmed · £25.00 ${tender.toLowerCase()}`);
    await button(till, "Next").click();
  }
  assert.equal(await takings(till), before + 50);
});

test("a reload shows the sale that was made, whether or not its answer had come", async () => {
  const [page, till] = await openTill("west-till");
  const before = await takings(till);
  const { done } = await loseAnswer(page, "sell", "silence");
  await button(till, "Field pass").click();
  await button(till, "Cash").click();
  await done;
  for (let reloads = 0; reloads < 2; reloads++) {
    await page.reload();
    await sees(till, "Confirmed · £25.00 cash");
    await till.getByRole("img", { name: "QR code" }).waitFor();
  }
  assert.equal(await takings(till), before + 25);
});

test("a lost answer still ends in a ticket that admits, and in the sum to give back", async () => {
  const [page, till] = await openTill("east-till");
  const gatePage = await open("?only=gate-a", 360, 740);
  const gate = gatePage.getByRole("region");
  const before = await takings(till);
  await loseAnswer(page, "sell", "reset");
  await button(till, "Field pass").click();
  await button(till, "Card").click();
  await sees(till, "Confirmed · £25.00 card");
  await show(gate, await till.getByRole("img", { name: "QR code" }).screenshot());
  await sees(gate.getByRole("status"), "Welcome");
  assert.equal(await takings(till), before + 25);

  await loseAnswer(page, "refund", "reset");
  await button(till, "Refund").click();
  await button(till, "Yes, refund").click();
  await sees(till, "Refunded. Give back £25.00.");
  assert.equal(await takings(till), before);
});

test("refunding a used ticket comes with a warning, and is no second entry", async () => {
  const [page, till] = await openTill("west-till");
  const gatePage = await open("?only=gate-b", 360, 740);
  const gate = gatePage.getByRole("region");
  await button(till, "13A").and(page.locator(".held")).click();
  await button(till, "Cash").click();
  await sees(till, /Online · all sent[^]*Confirmed/);
  await button(gate.getByRole("listitem").filter({ hasText: "13A" }), "Scan").dblclick();
  await sees(gate, /Online · all sent[^]*Welcome\s*Main Stage 13A/);

  await button(till, "Refund").click();
  await sees(till, "A ticket has already been used to get in.");
  await photograph(page, "festival-phone-refund");
  await button(till, "Yes, refund").click();
  await sees(gate, "Refunded Main Stage 13A got in, and is no longer valid");
  await sees(gate.getByRole("status"), "Welcome");
  assert.equal(await gate.getByText("got in twice").count(), 0);
  await photograph(gatePage, "festival-phone-refunded");
});

test("a revoked till says so and the other sells on, also after a restart", async (context) => {
  // A cluster of its own, since the demo would not start its app again.
  const seamline = process.env.SEAMLINE!;
  const directory = mkdtempSync(join(tmpdir(), "festival-"));
  const cluster = join(directory, "cluster");
  const stops: (() => Promise<unknown>)[] = [];
  context.after(async () => {
    for (const stop of stops.reverse()) await stop();
    rmSync(directory, { recursive: true });
  });
  const start = async (program: string, ...flags: string[]) => {
    const child = spawn(program, [...flags, "--supervised"], { stdio: ["pipe", "pipe", "inherit"] });
    const ended = once(child, "exit");
    const stop = () => (child.kill(), ended);
    stops.push(stop);
    const [said] = await Promise.race([once(createInterface(child.stdout), "line"), ended]);
    assert.equal(typeof said, "string", `${program} ended as it started`);
    return { said: said as string, stop };
  };
  await start(seamline, "up", "--dir", cluster);

  for (const isFirstRun of [true, false]) {
    const { said, stop } = await start(process.execPath, app, "--seamline", seamline, "--cluster", cluster);
    const page = await open("", 1500, 840, /http\S+/.exec(said)![0]);
    const handheld = (name: string) => page.getByRole("region", { name });
    const [west, east] = [handheld("West box office"), handheld("East box office")];
    for (const [id, name] of [["west-till", "West box office"], ["gate-a", "Gate A"]] as const) {
      if (isFirstRun) execFileSync(seamline, ["cluster", "revoke", id, "--cluster", cluster]);
      await sees(handheld(name), "This handheld is revoked");
    }
    assert.equal(await button(west, "Cash").count(), 0);
    await button(east, "Poster").click();
    await button(east, "Cash").click();
    await sees(east, "Confirmed · £8.00 cash");
    await east.getByRole("tab", { name: "Takings" }).click();
    await sees(east, "The servers' figure for this till matches");
    await photograph(page, "festival-revoked");
    await stop();
  }
});
