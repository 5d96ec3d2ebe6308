/** A browser, and the app on a cluster of its own, for the tests of the file that imports this. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, afterEach } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { type Locator, type Page, chromium } from "playwright-core";

/** Only a failing test waits this long. */
const PATIENCE_MS = 120_000;

const seamline = process.env.SEAMLINE!;
const app = fileURLToPath(new URL("../src/server/main.js", import.meta.url));
export const directory = mkdtempSync(join(tmpdir(), "festival-"));
const cluster = join(directory, "cluster");
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM!,
  args: ["--disable-gpu", "--disable-quic"],
  // People's browsers have that cache.
  ignoreDefaultArgs: ["--disable-back-forward-cache"],
});
const scriptErrors: Error[] = [];
const stops: (() => Promise<unknown>)[] = [];
let address = "";

afterEach(() => Promise.all(browser.contexts().map((context) => context.close())));

after(async () => {
  await browser.close();
  for (const stop of stops.reverse()) await stop();
  rmSync(directory, { recursive: true, maxRetries: 10 });
  assert.deepEqual(scriptErrors, []);
});

/** Resolves, with all that the program has said, once a line matches. */
async function start(ready: RegExp, program: string, ...flags: string[]) {
  const child = spawn(program, flags, { stdio: ["pipe", "pipe", "inherit"] });
  const ended = once(child, "exit");
  const stop = () => (child.kill(), ended);
  stops.push(stop);
  let said = "";
  for await (const line of createInterface(child.stdout)) {
    said += `${line}\n`;
    if (ready.test(line)) break;
  }
  assert.match(said, ready, `${program} ended as it started`);
  child.stdout.resume();
  address = /two gates at (\S+)/.exec(said)?.[1] ?? address;
  return { said, stop, process: child.pid! };
}

export const startDemo = () => start(/two gates at/, seamline, "demo", "--fast", "--keep", "--app", app);
export const startApp = () => start(/two gates at/, process.execPath, app, "--seamline", seamline, "--cluster", cluster, "--supervised");

/** Returns the ids of the servers' processes. */
export async function startCluster(): Promise<number[]> {
  const { said } = await start(/Ctrl-C/, seamline, "up", "--dir", cluster, "--supervised");
  return [...said.matchAll(/\(process (\d+)\)/g)].map(([, id]) => Number(id));
}

export async function command(...words: string[]): Promise<string> {
  return (await promisify(execFile)(seamline, [...words, "--cluster", cluster])).stdout;
}

export async function whileHung(processes: number[], work: () => Promise<void>): Promise<void> {
  assert(processes.length > 0);
  for (const id of processes) process.kill(id, "SIGSTOP");
  await work().finally(() => processes.forEach((id) => process.kill(id, "SIGCONT")));
}

export async function open(query: string, width: number, height: number): Promise<Page> {
  const page = await (await browser.newContext({ viewport: { width, height }, deviceScaleFactor: 1.5 })).newPage();
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => scriptErrors.push(error));
  await page.goto(address + query);
  return page;
}

/** One handheld, at a phone's size. */
export async function openOnly(id: string): Promise<[Page, Locator]> {
  const page = await open(`?only=${id}`, 360, 740);
  await sees(page.getByRole("region"), "Online");
  return [page, page.getByRole("region")];
}

export async function photograph(page: Page, name: string): Promise<void> {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png`, animations: "disabled" });
}

export const button = (handheld: Locator, name: string) => handheld.getByRole("button", { name });
export const tab = (till: Locator, name: string) => till.getByRole("tab", { name }).click();
export const printedTicket = (till: Locator) => till.getByRole("img", { name: "QR code" }).screenshot();

export async function sees(handheld: Locator, text: string | RegExp): Promise<void> {
  await handheld.filter({ hasText: text }).waitFor().catch(async () => assert.fail(`never ${text}:\n${await handheld.page().innerText("body")}`));
}

/** Chooses a thing once the till holds it, so that its sale waits for no server. */
export async function choose(till: Locator, what: string): Promise<void> {
  const page = till.page();
  await button(till, what).and(page.locator(".held").or(page.locator("button", { hasText: /\.\d\d[1-9]\d* held here/ }))).click();
}

/** For what a slow server can make a handheld give up on. A cashier would try again too. */
export async function until(what: string, succeeds: () => Promise<boolean>): Promise<void> {
  const deadline = Date.now() + PATIENCE_MS;
  while (!(await succeeds())) assert(Date.now() < deadline, `never ${what}`);
}

/** Pays for a basket that the till need not hold, and returns the answer. */
export async function pay(till: Locator, tender: "Cash" | "Card"): Promise<string> {
  let answer = "";
  await until("an answer", async () => {
    await button(till, tender).click();
    answer = await till.getByText(/No sale|Confirmed|Charge/).innerText();
    return !/No answer in time|no network/.test(answer);
  });
  return answer;
}

/** In pounds, from the till's own disk. It waits, since the screens and the answers come separately. */
export async function hasTaken(till: Locator, pounds: number): Promise<void> {
  await tab(till, "Takings");
  await sees(till.getByRole("table", { name: "This till" }).locator("caption b"), new RegExp(`^£${pounds}\\.00$`));
  await tab(till, "Sell");
}

/** On a page that has just been opened. */
export async function takings(till: Locator): Promise<number> {
  await tab(till, "Takings");
  const total = await till.getByRole("table", { name: "This till" }).locator("caption b").innerText();
  await tab(till, "Sell");
  return Number(total.replace(/[£,]/g, ""));
}

/** The next request of this kind is carried out, and its answer is lost, or else never comes. `done` resolves then. */
export async function loseAnswer(page: Page, action: string, how: "reset" | "silence"): Promise<{ done: Promise<void> }> {
  let resolve = () => {};
  const done = new Promise<void>((it) => (resolve = it));
  let isFirst = true;
  await page.route(`**/${action}`, async (route) => {
    if (!isFirst) return route.fallback();
    isFirst = false;
    await route.fetch({ timeout: PATIENCE_MS });
    if (how === "reset") await route.abort();
    resolve();
  });
  return { done };
}

/** The banner has what the device itself has found, not where the switch is. */
export async function switchWifi(handheld: Locator, isOn: boolean): Promise<void> {
  await handheld.getByRole("switch").click();
  await sees(handheld, isOn ? "Online · all sent" : "Offline");
}

/** The ticket reaches the gate only as a picture, as it would on paper. */
export async function show(gate: Locator, picture: Buffer): Promise<void> {
  await gate.getByLabel("Camera").setInputFiles({ name: "ticket.png", mimeType: "image/png", buffer: picture });
}

export async function verdictOn(gate: Locator, picture: Buffer): Promise<string> {
  await show(gate, picture);
  return gate.getByRole("status").locator("strong", { hasNotText: "Reading" }).innerText();
}
