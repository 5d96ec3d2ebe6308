/** An erasure reaches only the device, so the app itself must keep no name past the sale that needs it. */

import assert from "node:assert/strict";
import { readFile, readdir } from "node:fs/promises";
import { join } from "node:path";
import { before, test } from "node:test";
import { command, directory, enrol, launchOn, startFestival, visit } from "./festival.js";
import { type Phone, until } from "./phone.js";

before(startFestival);

/** The files of a browser's profile that have any of some names, in either encoding that browsers use. */
async function filesWith(profile: string, ...names: string[]): Promise<string[]> {
  const patterns = names.flatMap((name) => [Buffer.from(name), Buffer.from(name, "utf16le")]);
  const found = [];
  for (const file of await readdir(join(directory, profile), { recursive: true })) {
    const bytes = await readFile(join(directory, profile, file)).catch(() => Buffer.alloc(0));
    if (patterns.some((pattern) => bytes.includes(pattern))) found.push(file);
  }
  return found;
}

async function hasNoName(till: Phone): Promise<void> {
  assert.doesNotMatch(await till.frame.evaluate(() => JSON.stringify(localStorage)), /Lovelace|Hopper/);
}

test("a sale and a transfer keep their names through a reload, and after an erasure no file of the browser has them", async () => {
  const till = await enrol("west-till", await launchOn("erased"));
  await till.tap("Field pass");
  await till.fill("Customer's name", "Ada Lovelace");
  await till.pay("Card");
  await till.reload();
  await till.sees(/Do not charge the card.*Has £25.00 been charged already/i);
  await hasNoName(till);
  await till.tap("Approved");
  await till.sees("Confirmed · £25.00 card");

  await till.taps("Next", "Orders", "Ada Lovelace");
  await till.fill("New holder", "Grace Hopper");
  await till.switchWifi(false);
  await till.tap("Transfer");
  await till.sees("cannot find out just now");
  await hasNoName(till);
  await till.isInstalled();
  await till.reload();
  await till.tap("Transfer anyway");
  await till.sees("Transferred to Grace Hopper");
  await hasNoName(till);
  await till.switchWifi(true);
  await till.taps("Next", "Orders", "Ada Lovelace");
  await till.sees("Grace Hopper");
  await till.reload();
  await till.sees(/Ada Lovelace.*Grace Hopper/);
  await till.tap("Refund all");
  await till.sees("This also voids what was transferred to Grace Hopper.");
  await hasNoName(till);
  await till.taps("Keep the sale", "Back");

  assert.notDeepEqual(await filesWith("erased", "Lovelace"), [], "the search cannot see the device's own files");
  for (const name of ["Ada Lovelace", "Grace Hopper"]) await command("erase", "--matching", `name=${name}`);
  let files: string[] = [];
  await until(async () => `lost the names in ${files}`, async () => (files = await filesWith("erased", "Lovelace", "Hopper")).length === 0);
});

test("a second tab finishes a sale under the name that the first was given, and gives it to no later customer", async () => {
  const first = await enrol("east-till");
  await first.tap("Poster");
  await first.fill("Customer's name", "Emmy Noether");
  await first.tap("Tip or split");
  const second = await visit(await first.address());
  await second.fill("Cash given", "10");
  await second.tap("Take payment");
  await second.sees("Confirmed · £8.00 cash");
  await second.taps("Next", "Hoodie");
  await second.pay("Cash");
  await second.taps("Next", "Orders");
  await second.sees(/No name \S+ 1 × Hoodie Emmy Noether \S+ 1 × Poster/, ".orders");
});
