import assert from "node:assert/strict";
import { test } from "node:test";
import { Device, SeamlineError, type Transaction, randomName } from "../src/index.js";
import { NO_NETWORK, PATIENT, directory, enrol, first, token } from "./cluster.js";

test("a group reaches another device whole", async () => {
  await using device = await enrol();
  await using other = await enrol();
  const name = randomName();
  await other.watch("north", name, { interval_ms: 50, ...PATIENT });
  using changes = other.live({ scope: "north", prefix: name });
  assert.deepEqual((await changes.next()).value, { reset: true, rows: [] });

  const receipts = device.events();
  const commit = await device.transact((tx) => {
    tx.put("north", `${name}/locker`, { owner: "Ada" });
    tx.add("north", `${name}/taken`, 2);
    tx.insertMember("north", `${name}/vips`, "Ada");
    return tx.group;
  });
  assert.equal(commit.value, commit.group);
  await first(receipts, (event) => event.event === "received" && event.group === commit.group);
  assert.equal((await changes.next()).value?.rows.length, 3);
  other.read((view) => {
    assert.deepEqual(view.get("north", `${name}/locker`), { owner: "Ada" });
    assert.equal(view.count("north", `${name}/taken`), 2);
    assert.deepEqual(view.members("north", `${name}/vips`), ["Ada"]);
  });
});

test("a register's type follows from its key", async () => {
  await using device = await enrol<{ [key: `locker/${string}`]: { owner: string } }>();
  const key = `locker/${randomName()}` as const;
  await device.watch("north", key, PATIENT);
  // @ts-expect-error: a locker has an owner
  device.rehearse((tx) => tx.put("north", key, 7));
  // @ts-expect-error: the app has no such rows
  device.rehearse((tx) => tx.put("north", "lokcer/1", { owner: "Ada" }));
  await device.transact((tx) => tx.put("north", key, { owner: "Ada" }));
  const owners: (string | undefined)[] = device.read((view) => [view.get("north", key)?.owner, view.scan("north", key)[0]?.value?.owner]);
  assert.deepEqual(owners, ["Ada", "Ada"]);

  await device.transact((tx) => tx.putBytes("north", key, Uint8Array.of(0, 255)));
  const row = device.read((view) => view.row("north", key))!;
  assert.deepEqual([...row.bytes!], [0, 255]);
  assert.throws(() => row.value, SyntaxError);
});

test("a detached read can be replaced", async () => {
  await using device = await enrol();
  await using other = await enrol();
  const name = randomName();
  await other.transact((tx) => tx.put("north", name, "theirs"));
  await other.sync(PATIENT);
  assert.throws(() => device.read((view) => view.get("north", name)), { code: "not_held" });
  // The two may be at different servers, so `sync` need not bring the row.
  const fetchRow = async () => (await device.fetch("north", { keys: [name] })).rows[0];
  let found = await fetchRow();
  for (let tries = 0; found === undefined && tries < 10_000; tries++) found = await fetchRow();
  await device.transact((tx) => tx.putOver(found!, "ours"));
  await device.sync(PATIENT);
  const [row] = (await device.fetch("north", { keys: [name] })).rows;
  assert.deepEqual([row?.value, row?.others], ["ours", []]);
});

test("a closure that throws, or is async, writes nothing", async () => {
  await using device = await enrol();
  const name = randomName();
  await device.watch("north", name, PATIENT);
  const fail = (tx: Transaction) => {
    tx.put("north", name, "half");
    throw new RangeError();
  };
  const dawdle = async (tx: Transaction) => {
    tx.put("north", name, "before");
    await null;
    tx.put("north", name, "after");
  };
  await assert.rejects(device.transact(fail), RangeError);
  await assert.rejects(device.transact(dawdle), { code: "misuse" });
  device.rehearse((tx) => tx.put("north", name, "rehearsed"));
  assert.deepEqual(device.read((view) => view.scan("north", name)), []);
});

test("misuse is an error and not a hang", async () => {
  await using device = await enrol();
  await assert.rejects(device.transact(() => device.status()), { code: "misuse" });
  assert.throws(() => device.read(() => device.close()), { code: "misuse" });
  const kept = (await device.transact((tx) => tx)).value;
  assert.throws(() => kept.put("north", "late", 1), { code: "misuse" });
  await assert.rejects(device.transact(() => kept.put("north", "in another's closure", 1)), { code: "misuse" });
  await assert.rejects(device.watch("no such scope!", ""), { code: "bad_request" });
  await assert.rejects(Device.open(directory()), (error) => error instanceof SeamlineError && /give a token/.test(error.message));
});

test("closing ends every loop, and answers every transaction", async () => {
  await using device = await enrol();
  const name = randomName();
  await device.watch("north", name, PATIENT);
  const count = async (things: AsyncIterable<unknown>) => {
    let count = 0;
    for await (const _ of things) count++;
    return count;
  };
  const [closed, left] = [device.live({ scope: "north", prefix: name }), device.live({ scope: "north", prefix: name })];
  await closed.next();
  const loop = count(closed);
  closed.close();
  assert.equal(await loop, 0);

  const loops = [count(left), count(device.events())];
  const commits = Array.from({ length: 200 }, () => device.transact((tx) => tx.add("north", name, 1)));
  assert.equal(device.read((view) => view.count("north", name)), 200);
  await Promise.all([device.close(), ...commits, ...loops]);
  assert.throws(() => device.status(), { code: "closed" });
});

test("offline edits are saved, and later received", async () => {
  const [where, name] = [directory(), randomName()];
  await (await enrol("member", where)).close();
  {
    await using device = await Device.open(where, NO_NETWORK);
    await device.transact((tx) => {
      tx.put("north", name, "offline");
      tx.memo(name);
    });
    await assert.rejects(device.received({ timeout_ms: 50 }), { code: "unavailable" });
    await assert.rejects(device.fetch("north", { keys: [name] }), { code: "unavailable" });
    assert.equal(device.status().unreceived_groups, 1);
  }
  assert.equal(await Device.salvage(where), null);
  await using device = await Device.open(where);
  await device.received(PATIENT);
  assert.equal(device.status().unreceived_groups, 0);
  assert(device.read((view) => view.hasMemo(name)));
});

test("an index follows the view", async () => {
  await using device = await enrol<Record<string, string[]>>();
  const name = randomName();
  await device.watch("north", name, PATIENT);
  using byOwner = device.index("north", name, (locker) => locker.value ?? []);
  await device.transact((tx) => tx.put("north", `${name}/1`, ["ada", "bob"]));
  await device.transact((tx) => tx.put("north", `${name}/2`, ["adam"]));
  assert.deepEqual((await byOwner.find("ada")).map((row) => row.key), [`${name}/1`]);
  assert.equal((await byOwner.findPrefix("ada")).length, 2);

  await device.transact((tx) => tx.putBytes("north", `${name}/3`, Uint8Array.of(255)));
  await assert.rejects(byOwner.find("ada"), SyntaxError);
  await assert.rejects(byOwner.find("ada"), SyntaxError);
});

test("a device becomes the one that a new token is for", async () => {
  const where = directory();
  await (await enrol("gate", where)).close();
  await Device.moveTo(where, { token: token("operator") });
  await using device = await Device.open(where);
  await device.stock.create("north", [{ item: randomName(), count: 1 }], PATIENT);
});
