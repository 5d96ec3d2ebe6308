import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Device, Gate, Till, randomName } from "../src/index.js";
import { NO_NETWORK, PATIENT, WAIT, directory, enrol, first, token } from "./cluster.js";

const SHIRT = { scope: "tour", item: "t-shirt", price: 1500 };

test("a seat is sold once, until it is refunded", async () => {
  await using device = await enrol();
  await using operator = await enrol("operator");
  const item = randomName();
  const fail = () => {
    throw new RangeError();
  };
  await assert.rejects(device.stock.create("north", [{ item, count: 1 }], PATIENT), { code: "rejected" });
  await operator.stock.create("north", [{ item, seats: [["1A"]] }], PATIENT);
  await assert.rejects(device.spend([{ scope: "tour", item: "t-shirt" }], fail, WAIT), RangeError);

  const seat = { item, seats: ["1A"] };
  const sale = await device.spend([seat], (_, [spend]) => spend!, WAIT);
  assert(sale.outcome === "confirmed");
  assert.deepEqual(sale.value.seats, ["1A"]);
  await device.sync(PATIENT);
  assert.equal((await operator.spend([seat], fail, WAIT)).outcome, "refused");
  assert.equal((await operator.stock.item("north", item, PATIENT)).sold, 1);

  assert.deepEqual(operator.shortages(), [{ scope: "north", ...seat }]);
  const events = operator.events();
  await operator.transact((tx) => tx.refund(sale.value.token));
  for await (const event of events) if (event.event === "offer_again") break;
  assert.deepEqual(operator.shortages(), []);
  const deadline = Date.now() + PATIENT.timeout_ms;
  while ((await operator.hold(seat)).outcome !== "held") {
    assert(Date.now() < deadline, "the seat never went back on sale");
    await sleep(50);
  }
});

test("offline it sells what it holds, and defers the rest", async () => {
  const [where, item] = [directory(), randomName()];
  await using operator = await enrol("operator");
  await operator.stock.create("north", [{ item, count: 1000 }], PATIENT);
  {
    await using device = await enrol("member", where);
    await device.watch("north", item, PATIENT);
    await device.sync(PATIENT);
    const [held] = await device.prepare([{ item, per_hour: 5 }], 1);
    assert(held! >= 5);
  }
  {
    await using device = await Device.open(where, NO_NETWORK);
    const count = device.holdings()[0]!.units.reduce((sum, [, count]) => sum + count, 0);
    assert.equal((await device.spend([{ item, count }], () => {})).outcome, "confirmed");
    assert.deepEqual(await device.spend([{ item }], () => {}), { outcome: "refused", reason: "offline", index: 0 });
    const deferred = await device.spendOrDefer([{ item }], (edits) => edits.put("north", item, "Ada"));
    assert(deferred.outcome === "pending");
    assert.deepEqual(device.pendings(), [deferred.pending]);
  }
  await using device = await Device.open(where);
  await first(device.events(), (event) => event.event === "settled" && event.outcome === "confirmed");
  assert.equal(device.read((view) => view.get("north", item)), "Ada");
  await device.endShift();
  await device.sync(PATIENT);
  assert.deepEqual([device.pendings(), device.holdings()], [[], []]);
});

test("a ticket goes from till to gate", async () => {
  await using device = await enrol();
  await using operator = await enrol("operator");
  const day = randomName();
  const seat = (label: string, price: number) => ({ item: day, seats: [label], price });
  await operator.stock.create("north", [{ item: day, seats: [["1A", "1B"]] }], PATIENT);
  const [till, gate, name] = [new Till(device), await Gate.open(operator, day), `north/${day}/box/1`];
  const news = gate.follow();

  const receipt = await till.sell(name, [seat("1A", 4500)], WAIT);
  assert(receipt.outcome === "confirmed");
  const { sale } = receipt;
  await assert.rejects(till.sell(name, [seat("1B", 4500)]), { code: "conflict" });
  const upgrade = await till.upgrade(sale, seat("1B", 6000), { ...WAIT, places: [1] });
  assert(upgrade.outcome === "confirmed" && upgrade.total === 1500);
  await till.note(sale, "aisle, please", { note: "n" });
  assert.deepEqual((await till.order(sale)).notes, { n: "aisle, please" });

  await first(news, ({ added }) => added);
  assert.deepEqual(gate.ticket(sale).lines.filter((line) => !line.ended).map((line) => line.seats), [["1B"]]);
  const verdicts = [await gate.scanSale(sale), await gate.scanSale(sale), await gate.scanSale(`${name}0`)];
  assert.deepEqual(verdicts.map((scan) => scan.verdict), ["admitted", "duplicate", "unknown"]);
  assert.equal((await till.refund(sale)).total, 6000);
  await assert.rejects(till.refund(sale), { code: "conflict" });
});

test("a gate with no network admits by a signed code, and the takings agree", async () => {
  const [where, day] = [directory(), randomName()];
  {
    await using device = await enrol("gate", where);
    await Gate.open(device, day);
    await Gate.open(device, `${day}-dropped`);
  }
  await using offline = await Device.open(where, NO_NETWORK);
  offline.unwatch("north", `gate/${day}-dropped/`);
  await assert.rejects(Gate.open(offline, `${day}-dropped`, { timeout_ms: 50 }), { code: "unavailable" });
  const listless = await Gate.open(offline, `${day}-after`);
  await assert.rejects(listless.scanSale(`north/${day}/box/1`), { code: "not_held" });
  await using device = await enrol("supervisor", directory(), "box");
  const [till, gate] = [new Till(device), await Gate.open(offline, day)];
  const drawer = { cashier: "Ada", tender: "cash" };
  await using operator = await enrol("operator");
  await operator.stock.create("north", [{ item: day, count: 2 }], PATIENT);
  const passes = { item: day, price: 1500, count: 2, admits: true };
  const receipt = await till.sell(`north/${day}/box/1`, [passes], { codes: true, ...drawer, ...WAIT });
  assert(receipt.outcome === "confirmed");
  const [one, two] = receipt.codes!.map(({ code }) => code) as [string, string];

  const admitted = await gate.scan(one);
  assert(admitted.verdict === "admitted" && admitted.on_trust && admitted.place === 1);
  const scans = [await gate.scan(one), await gate.scan(two), await gate.scan(one, { exit: true }), await gate.scan(receipt.sale)];
  assert.deepEqual(scans.map((scan) => scan.verdict), ["duplicate", "admitted", "left", "refused"]);

  await till.refund(receipt.sale, { places: [2], ...drawer, ...PATIENT });
  assert.deepEqual((await till.codes(receipt.sale, PATIENT)).map(({ place }) => place), [1]);
  await device.sync(PATIENT);
  const own = await till.takings(day);
  assert.deepEqual(own.takings, [{ till: "box", ...drawer, payments: 2, taken: 3000, paid_out: 1500, total: 1500, tips: 0, drawer: 1500 }]);
  assert.deepEqual(await till.takings(day, { site: "north", ...PATIENT }), own);
});

test("a customer finds a pending sale, before and after it settles", async () => {
  const [where, day, email] = [directory(), randomName(), "ada@example.com"];
  const states = async (till: Till) => {
    using byEmail = till.ordersByCustomer("email", day);
    return (await byEmail.find(email)).map((order) => order.state);
  };
  {
    await using device = await enrol("member", where);
    await new Till(device).watchOrders(day);
  }
  {
    await using device = await Device.open(where, NO_NETWORK);
    const till = new Till(device);
    assert.equal((await till.sell(`north/${day}/box/1`, [SHIRT], { customer: { email }, pending: true })).outcome, "pending");
    assert.deepEqual(await states(till), ["pending"]);
  }
  await using device = await Device.open(where);
  const till = new Till(device);
  await first(await till.followOrders(day), ({ sold }) => sold);
  assert.deepEqual(await states(till), ["confirmed"]);
});

test("the example till sells, and Node then exits", () => {
  const example = new URL("../example/till.js", import.meta.url).pathname;
  assert.match(execFileSync(process.execPath, [example, directory(), token()], { encoding: "utf8" }), /for 3000 pence/);
});
