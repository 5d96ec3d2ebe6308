/**
 * Uses the example till at some addresses, each in a browser of its own. It then stops the cluster, and sells at each.
 *
 * Usage: node first-sale.js CLUSTER_PID URL...      `scripts/test-packages` runs it.
 */

import { mkdtempSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "puppeteer-core";
import { KINDS, type Launched, launch } from "./browsers.js";

const [cluster, ...urls] = process.argv.slice(2);

async function shown(page: Page, start: string): Promise<void> {
  await page.waitForFunction((start) => document.body.innerText.includes(start) || /Error|only online|Not sold/.test(document.body.innerText), {}, start);
  const text = await page.evaluate(() => document.body.innerText);
  if (!text.includes(start)) throw new Error(text);
}

function isRunning(id: number): boolean {
  try {
    return process.kill(id, 0);
  } catch {
    return false;
  }
}

const [browsers, pages] = [[] as Launched[], [] as Page[]];
try {
  for (const [number, url] of urls.entries()) {
    browsers.push(await launch(KINDS[number % KINDS.length]!, mkdtempSync("profile-")));
    pages.push(await browsers[number]!.visit(url));
    await shown(pages[number]!, "Holding");
  }
  process.kill(Number(cluster));
  while (isRunning(Number(cluster))) await sleep(50);
  for (const page of pages) {
    await page.click("button");
    await shown(page, "for 3000 pence");
  }
} finally {
  await Promise.all(browsers.map((browser) => browser.kill()));
}
