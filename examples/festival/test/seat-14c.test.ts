/** The office's page and what it hands out, on the cluster of `seamline demo --keep`. */

import assert from "node:assert/strict";
import { before, test } from "node:test";
import { POSTS } from "../src/programme.js";
import { KIND } from "./browsers.js";
import { enrol, launchOn, startDemo, visit } from "./festival.js";
import { Phone, until } from "./phone.js";

let address: URL;

before(async () => {
  address = await startDemo();
});

async function inFrame({ page }: Phone, post: string): Promise<Phone> {
  const find = () => page.frames().find((frame) => frame.url().includes(`post=${post}`));
  await until(`a frame for ${post}`, async () => find());
  return new Phone(page, undefined, find());
}

async function switchWifi(handheld: Phone, isOn: boolean): Promise<void> {
  await handheld.tap("Wi-Fi");
  await handheld.sees(isOn ? "Online · all sent" : "Offline", ".link");
}

test("seat 14C is sold and admitted with no network, and the books then agree", async () => {
  const office = await visit(address.href);
  await office.page.setViewport({ width: 1500, height: 840, deviceScaleFactor: 1.5 });
  await office.tap("Run all four here");
  const all = await Promise.all(POSTS.map(({ id }) => inFrame(office, id)));
  const [west, east, gateA, gateB] = all as [Phone, Phone, Phone, Phone];
  for (const one of all) await one.sees("Online");
  await west.hold("14C");
  await east.hold("14G", "Poster");

  // With the network cut, only the till that holds 14C offers it.
  for (const one of all) await switchWifi(one, false);
  await east.seesSeat("14C", "out");
  await west.seesSeat("11A", "out");
  await east.taps("Poster", "14G", "Card", "Approved");
  await east.sees("Confirmed · £53.00 card");
  await east.tap("Next");
  await west.taps("14C", "Cash");
  await west.sees(/Offline · \d+ saved here.*Confirmed · £45.00 cash/);
  const code = await west.code();

  // Neither gate has heard of the sale.
  await gateB.sees(/^main-stage 14C/, ".queue");
  await gateB.tap("Altered copy");
  await gateB.sees(/Refused altered/i, ".verdict");
  await gateA.tap("Scan");
  await gateA.sees(/Welcome main-stage 14C Signed by its till/i, ".verdict");
  await office.photograph("festival");
  await gateA.tap("Scan");
  await gateA.sees("Already in", ".verdict");
  await gateB.fill("Code", code, 1);
  await gateB.sees(/Welcome main-stage 14C/i, ".verdict");
  for (const gate of [gateA, gateB]) assert.doesNotMatch(await gate.text(), /Second entry/);

  await west.tap("Takings");
  await west.sees(/£45\.00 Amara cash.*need a network/);
  for (const one of all) await switchWifi(one, true);
  for (const gate of [gateA, gateB]) await gate.sees("Second entry main-stage 14C got in twice");
  await east.seesSeat("14C", "sold");
  await east.tap("Takings");
  await east.sees(/£53\.00 Bram card/, '[aria-label="This till"]');
  for (const till of [west, east]) await till.sees(/Whole site from the servers £98\.00.*The servers' figure for this till matches/);
});

test("a phone enrols by the office's QR code, which needs the office's key and works once", async () => {
  const refused = await fetch(new URL("/tokens/west-till", address), { method: "POST", headers: { authorization: "Bearer guess" } });
  assert.equal(refused.status, 403);
  const office = await visit(address.href);
  await office.page.setViewport({ width: 1500, height: 840, deviceScaleFactor: 2 });
  await office.tap("Link and code", { within: '[aria-label="Gate A"]' });
  const picture = await office.picture();
  const link = await office.frame.evaluate(() => document.querySelector("a")!.href);
  await office.photograph("festival-office");

  const browser = await launchOn("phone");
  const phone = await visit(address.origin, browser);
  await phone.sees("Make this a till or a gate");
  await phone.photograph("festival-phone-start");
  await phone.fill("Link", "https://example.com/", 1);
  await phone.sees("That is not a link from the office.");
  await phone.photographs(picture, /Gate A.*Online/, "body");
  assert.equal(await phone.frame.evaluate(() => location.hash), "");
  await phone.isInstalled();
  if (KIND === "chromium") {
    const { installabilityErrors } = await (await phone.page.createCDPSession()).send("Page.getInstallabilityErrors");
    assert.deepEqual(installabilityErrors, []);
  }
  await phone.navigate('location.assign("/?installed")');
  await phone.sees(/Gate A.*Online/);
  await (await visit(link, await launchOn("another"))).sees("another device has already used this token");
});

test("a seat that cannot be had greys out, and one that is handed back or refunded comes back", async () => {
  const [east, west, gate] = [await enrol("east-till"), await enrol("west-till"), await enrol("gate-a")];
  await west.hold("12E");
  await west.photograph("festival-phone-held");
  await east.tap("12E");
  assert.match(await east.pay("Cash"), /No sale. Seat 12E is with another till/);
  await until("12E to be grey while online", async () => (await east.has('section:not(.offline) [aria-label="12E"].out')) || (await east.has('[aria-label="12E"].free') && (await east.tap("12E"), await east.pay("Cash"), false)));
  await west.tap("Hand back");
  await east.seesSeat("12E", "free");

  await east.tap("11K");
  assert.match(await east.pay("Cash"), /Confirmed/);
  assert.match(await gate.photographs(await east.picture()), /Welcome main-stage 11K/i);
  await gate.photograph("festival-phone-gate");
  await east.taps("Refund", "Yes, refund");
  await east.sees("Give back £45.00");
  await east.tap("Next");
  await east.seesSeat("11K", "free");
});
