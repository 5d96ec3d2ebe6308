/** A browser is a real device: it sells with no network, is killed and copied, and outlives a server. */

import assert from "node:assert/strict";
import { cpSync, statSync } from "node:fs";
import { basename, join } from "node:path";
import { before, test } from "node:test";
import { type Device, Gate, Till } from "seamline";
import { DAY, STAGE } from "../src/programme.js";
import { command, directory, enrol, launchOn, openNative, startFestival, visit, whileHung } from "./festival.js";
import { type Phone, until } from "./phone.js";

let servers: Map<number, number>;

before(async () => {
  servers = await startFestival();
});

/** Waits until the servers have one order for each of these seats, and no other in their row. */
async function soldOnce(office: Device, seats: string[]): Promise<void> {
  const [till, row] = [new Till(office), seats[0]!.slice(0, 2)];
  await till.declareBooks({ days: [DAY] });
  const sold = async (): Promise<string> => (await office.sql<{ seat: string }>("SELECT seat FROM seats WHERE seat LIKE ? ORDER BY seat", [`${row}%`])).map(({ seat }) => seat).join();
  await until(async () => `sold ${seats} once, but ${await sold()}`, async () => (await sold()) === seats.join());
  assert.match(await command("status", "alarms"), /^Alarms: 0/);
}

async function stateOf(office: Device, seat: string): Promise<string | undefined> {
  const rows = await new Till(office).seatMap("north", STAGE.item).catch(() => []);
  return rows.flat().find(({ label }) => label === seat)?.state;
}

async function sellHeld(till: Phone, seat: string): Promise<void> {
  await till.taps(seat, "Cash");
  await till.sees("Confirmed · £45.00 cash");
}

test("a page holds 14C, sells it with no network and is killed, and the sale is whole at a native gate and a browser's", async () => {
  const [gate, office] = [await enrol("gate-a"), await openNative("operator")];
  const nativeGate = await Gate.open(await openNative("gate"), DAY);
  const browser = await launchOn("killed");
  let till = await enrol("west-till", browser);
  await till.hold("14C", "14D");
  await till.isInstalled();
  await till.switchWifi(false);
  await till.seesSeat("11A", "out");
  await sellHeld(till, "14C");
  const [address, code] = [await till.address(), await till.code()];
  await browser.kill();

  till = await visit(address, await launchOn("killed"), till.wifi);
  await till.sees(/Offline · \d+ saved here.*Confirmed · £45.00 cash/);
  const ticket = await till.picture();
  await till.tap("Next");
  await till.seesSeat("14C", "sold");
  await till.seesSeat("14D", "out");
  await till.hasTaken(45);
  assert.deepEqual(await nativeGate.tickets(), []);

  await till.switchWifi(true);
  await until("the sale at the native gate", async () => (await nativeGate.tickets()).length > 0);
  const scan = await nativeGate.scan(code, { exit: true });
  assert(scan.verdict !== "refused" && scan.seat === "14C" && !scan.on_trust, JSON.stringify(scan));
  const sale = await new Till(office).order(scan.sale);
  assert.deepEqual([sale.state, sale.lines.map(({ seats, total }) => [seats, total])], ["confirmed", [[["14C"], 4500]]]);
  const isListed = `import("/seamline/browser/page.js").then(async ({ Device, Gate }) => {
    window.list ??= await Gate.open(await Device.open("gate-a"), "${DAY}");
    return (await list.tickets()).some(({ listed }) => listed);
  })`;
  await until("the sale at the browser's gate", () => gate.frame.evaluate(isListed));
  assert.match(await gate.photographs(ticket), /Welcome main-stage 14C On this gate's list/i);
  await gate.sees("Online · all sent");
  await until("the entry at the native gate", async () => nativeGate.ticket(scan.sale).inside.length > 0);
  await till.tap("Takings");
  await till.sees("The servers' figure for this till matches");
  await soldOnce(office, ["14C"]);

  // The killed run may have sold 14D, so only an operator can free it.
  assert.equal(await stateOf(office, "14D"), "held");
  const name = /west-till-\w+/.exec(await command("cluster", "devices"))![0];
  await until("the release", () => command("cluster", "release", name, "--earlier-runs", "--accept-selling-twice").catch(() => false));
  await until("14D to be free", async () => (await stateOf(office, "14D")) === "free");
});

test("a copied profile sells none of its original's seats, and their unsent sale is made once", async () => {
  const [browser, office] = [await launchOn("original"), await openNative("operator")];
  const original = await enrol("east-till", browser);
  await original.hold("13A", "13B");
  await original.tap("Wi-Fi");
  await original.sees("Offline");
  await sellHeld(original, "13A");
  await whileHung([-browser.browser.process()!.pid!], async () => {
    const isData = (path: string): boolean => !/^(Singleton.*|lock|\.parentlock|DevToolsActivePort|WebDriverBiDiServer.json)$/.test(basename(path)) && !statSync(path).isSocket();
    cpSync(join(directory, "original"), join(directory, "copy"), { recursive: true, filter: isData });
  });

  const copy = await visit(await original.address(), await launchOn("copy"), original.wifi);
  await copy.sees(/Online · all sent.*Confirmed · £45.00 cash/);
  await copy.taps("Next", "13B");
  assert.match(await copy.pay("Cash"), /No sale. Seat 13B is with another till/);
  await copy.tap("13C");
  assert.match(await copy.pay("Cash"), /Confirmed/);
  // Its close must not free what the original holds.
  await copy.reload();
  await copy.sees(/Online · all sent.*Confirmed/);
  assert.equal(await stateOf(office, "13B"), "held");

  await original.tap("Next");
  await sellHeld(original, "13B");
  await original.tap("Wi-Fi");
  await original.sees("Online · all sent");
  await soldOnce(office, ["13A", "13B", "13C"]);
});

test("storage that may vanish holds nothing, and calls a sale confirmed only once the servers have it", async () => {
  const till = await enrol("west-till", await launchOn("fleeting", { persistent: false }));
  await till.sees("only what is sent is final");
  await till.tap("15A");
  assert.doesNotMatch(await till.text(".checkout"), /Hold/);
  await till.photograph("festival-phone-fleeting");
  assert.match(await till.pay("Card"), /Charge/);
  await till.switchWifi(false);
  await till.tap("Approved");
  await till.sees(/1 to send: keep this page open.*One moment/);
  await till.switchWifi(true);
  await till.sees("Confirmed · £45.00 card");
});

test("a till and a gate carry on when the till's server hangs in the middle of a sale, and is killed", async () => {
  const [till, gate, office] = [await enrol("west-till"), await enrol("gate-b"), await openNative("operator")];
  const seats = ["16A", "16B", "16C"];
  await till.hold("16B");
  for (const seat of seats) {
    await till.tap(seat);
    if (seat === "16B") {
      const server = servers.get(till.wifi!.server!)!;
      // It has the sale's bytes, and never acts on them.
      process.kill(server, "SIGSTOP");
      try {
        await till.pay("Cash");
        await till.sees(/Online · all sent.*Confirmed/);
      } finally {
        process.kill(server, "SIGKILL");
      }
    } else {
      await till.pay("Cash");
    }
    await till.sees(/Online · all sent.*Confirmed/);
    assert.match(await gate.photographs(await till.picture()), new RegExp(`Welcome main-stage ${seat}`, "i"));
    await till.tap("Next");
  }
  await till.hasTaken(135);
  await new Till(office).declareBooks({ days: [DAY] });
  const entries = "SELECT count(*) AS count FROM scans JOIN seats USING (sale) WHERE seat LIKE '16%' AND NOT flagged";
  await until("three entries", async () => (await office.sql<{ count: number }>(entries))[0]!.count === seats.length);
});
