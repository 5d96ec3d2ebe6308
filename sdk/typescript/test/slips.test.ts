import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { Till, randomName } from "../src/index.js";
import { PATIENT, WAIT, enrol } from "./cluster.js";

const SHIRT = { scope: "tour", item: "t-shirt" };
const BEER = { item: "beer", price: 5, unlimited: true };

test("an async closure writes nothing, also in spendOrDefer", async () => {
  await using device = await enrol();
  const key = randomName();
  await device.watch("north", key, PATIENT);
  const half = async (edits: { put(scope: string, key: string, value: string): void }) => {
    edits.put("north", key, "before");
    await null;
    edits.put("north", `${key}/later`, "after");
  };
  await assert.rejects(device.spendOrDefer([SHIRT], half, WAIT), { code: "misuse" });
  // Some test runners give an app's code a `Promise` of its own.
  const foreign = runInNewContext("async (edits) => { edits.put('north', key, 'before'); await null; }", { key });
  await assert.rejects(device.spend([SHIRT], foreign, WAIT), { code: "misuse" });
  assert.deepEqual(device.read((view) => view.scan("north", key)), []);
});

test("a count that is no number, or an empty list of lines, is an error and not the default", async () => {
  await using device = await enrol();
  const [till, day] = [new Till(device), randomName()];
  await till.watchOrders(day, undefined, PATIENT);
  for (const count of [NaN, Infinity]) {
    await assert.rejects(till.sell(`north/${day}/bar/1`, [{ ...BEER, count }]), { code: "bad_request" });
  }
  assert.equal((await till.sell(`north/${day}/bar/1`, [BEER])).outcome, "confirmed");
  await assert.rejects(till.refund(`north/${day}/bar/1`, { lines: [] }), { code: "bad_request" });
});

test("a retry is told how its sale stands", async () => {
  await using device = await enrol();
  const [till, day] = [new Till(device), randomName()];
  device.setOffline(true);
  for (const [state, line] of [["confirmed", BEER], ["pending", { item: day, price: 1 }]] as const) {
    const sell = () => till.sell(`north/${day}/bar/${state}`, [line], { pending: true });
    assert.equal((await sell()).outcome, state);
    await assert.rejects(sell(), { code: "conflict", state });
  }
});

test("a closure that yields has not run, and so sells nothing", async () => {
  await using device = await enrol();
  const key = randomName();
  type Edits = { put(scope: string, key: string, value: string): void };
  function* lazily(edits: Edits) {
    edits.put("north", key, "sold");
  }
  async function* later(edits: Edits) {
    edits.put("north", key, "sold");
  }
  for (const closure of [lazily, later]) {
    await assert.rejects(device.spend<unknown>([SHIRT], closure, WAIT), { code: "misuse" });
    await assert.rejects(device.spendOrDefer([SHIRT], closure, WAIT), { code: "misuse" });
  }
});

test("a value with a number that is not finite is an error, and not a null", async () => {
  await using device = await enrol();
  await assert.rejects(device.transact((tx) => tx.put("north", randomName(), { total: NaN })), { code: "bad_request" });
  await assert.rejects(device.transact((tx) => tx.put("north", randomName(), { left_ms: Infinity })), { code: "bad_request" });
});

test("an endless timeout is endless", async () => {
  await using device = await enrol();
  device.setOffline(true);
  const watching = new Till(device).watchOrders(randomName(), undefined, { timeout_ms: Infinity });
  setTimeout(() => device.setOffline(false), 50);
  await watching;
  await device.sync({ timeout_ms: Infinity });
});

test("a date that is not valid is an error, and not a null", async () => {
  await using device = await enrol();
  await assert.rejects(device.transact((tx) => tx.put("north", randomName(), { at: new Date("soon") as any })), { code: "bad_request" });
  await device.transact((tx) => tx.put("north", randomName(), { at: new Date(0) as any }));
});

test("nor is NaN let through in a date, in a box, as null or as a timeout", async () => {
  await using device = await enrol<Record<string, unknown>>();
  const [till, day] = [new Till(device), randomName()];
  for (const value of [new Date(NaN), new Number(NaN), { toJSON: () => new Number(NaN) }]) {
    await assert.rejects(device.transact((tx) => tx.put("north", day, { value })), { code: "bad_request" });
  }
  const passedOn = JSON.parse(JSON.stringify({ ...BEER, count: NaN }));
  await assert.rejects(till.sell(`north/${day}/bar/1`, [passedOn]), { code: "bad_request" });
  await assert.rejects(till.watchOrders(day, undefined, { timeout_ms: NaN }), { code: "bad_request" });
});

test("a closure that returns its edits as a function or a lazy iterator commits no half", async () => {
  await using device = await enrol();
  const key = randomName();
  await device.watch("north", key, PATIENT);
  type Edits = { put(scope: string, key: string, value: string): void };
  const rest = (edits: Edits) => () => edits.put("north", `${key}/rest`, "the second half");
  // As `[1].values().map(…)` is, from Node 22 on.
  const iterator = (edits: Edits) => ({ next: () => ({ done: false, value: rest(edits)() }), [Symbol.toStringTag]: "Iterator Helper" });
  for (const lazily of [rest, iterator]) {
    const half = (edits: Edits) => (edits.put("north", key, "the first half"), lazily(edits));
    await assert.rejects(device.transact(half), { code: "misuse" });
    assert.throws(() => device.rehearse(half), { code: "misuse" });
    await assert.rejects(device.spend([SHIRT], half, WAIT), { code: "misuse" });
    await assert.rejects(device.spendOrDefer([SHIRT], half, WAIT), { code: "misuse" });
  }
  assert.deepEqual(device.read((view) => view.scan("north", key)), []);
  assert.equal(device.read(() => () => 1)(), 1);
  assert.deepEqual([...(await device.transact(() => [1].values())).value], [1]);
});
