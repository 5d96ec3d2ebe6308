/** Starts `seamline demo --keep` with the app, and a browser, for the tests of the file that imports this. */

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { after, before } from "node:test";
import { fileURLToPath } from "node:url";
import { type Locator, type Page, chromium } from "playwright-core";

/** Only a failing test waits this long. */
export const PATIENCE_MS = 120_000;

export const app = fileURLToPath(new URL("../src/server/main.js", import.meta.url));
const demo = spawn(process.env.SEAMLINE!, ["demo", "--fast", "--keep", "--app", app], { stdio: ["ignore", "pipe", "inherit"] });
const demoEnded = once(demo, "exit");
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM! });
const scriptErrors: Error[] = [];
let address: string | undefined;

before(async () => {
  for await (const line of createInterface(demo.stdout)) {
    address = /two gates at (\S+)/.exec(line)?.[1];
    if (address) break;
  }
  assert(address, "the demo never served the app");
  demo.stdout.resume();
});

after(async () => {
  await browser.close();
  demo.kill();
  await demoEnded;
  assert.deepEqual(scriptErrors, []);
});

export async function open(query: string, width: number, height: number, at = address): Promise<Page> {
  const page = await browser.newPage({ viewport: { width, height }, deviceScaleFactor: 1.5 });
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => scriptErrors.push(error));
  await page.goto(at + query);
  return page;
}

export async function photograph(page: Page, name: string): Promise<void> {
  if (process.env.SCREENSHOTS) await page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png`, animations: "disabled" });
}

export const button = (handheld: Locator, name: string) => handheld.getByRole("button", { name });
export const sees = (handheld: Locator, text: string | RegExp) => handheld.filter({ hasText: text }).waitFor();

/** The banner has what the device itself has found, not where the switch is. */
export async function switchWifi(handheld: Locator, isOn: boolean): Promise<void> {
  await handheld.getByRole("switch").click();
  await sees(handheld, isOn ? "Online · all sent" : "Offline");
}

/** The ticket reaches the gate only as a picture, as it would on paper. */
export async function show(gate: Locator, picture: Buffer): Promise<void> {
  await gate.getByLabel("Camera").setInputFiles({ name: "ticket.png", mimeType: "image/png", buffer: picture });
}
