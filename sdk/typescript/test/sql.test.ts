import assert from "node:assert/strict";
import { test } from "node:test";
import { Till, randomName } from "../src/index.js";
import { PATIENT, enrol } from "./cluster.js";

const ENDLESS = "WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT max(i) FROM n";

test("a table answers SQL, once and live", async () => {
  await using device = await enrol();
  const prefix = `${randomName()}/`;
  await device.declareTable("jobs", { prefix, columns: { due: "integer", city: { type: "text", from: "at.city" } }, indexes: [["due"]] });
  await assert.rejects(device.sql("SELECT * FROM jobs"), { code: "not_held" });
  await device.watch("north", prefix, PATIENT);
  using first = device.liveSql("SELECT city FROM jobs WHERE due > ? ORDER BY due LIMIT 1", [1]);
  assert.deepEqual((await first.next()).value, []);

  const city = "'); DROP TABLE jobs; --";
  void device.transact((tx) => [1, 2, 3].forEach((due) => tx.put("north", prefix + due, { due, at: { city: city + due } })));
  assert.deepEqual(await device.sql("SELECT key, due FROM jobs WHERE city = ?", [`${city}3`]), [{ key: `${prefix}3`, due: 3 }]);
  assert.deepEqual((await first.next()).value, [{ city: `${city}2` }]);
  const last = first.next();
  first.close();
  assert.equal((await last).done, true);

  for (const sql of ["DELETE FROM jobs", "SELECT 9007199254740993"]) await assert.rejects(device.sql(sql), { code: "bad_request" });
  for (const param of [NaN, undefined]) await assert.rejects(device.sql("SELECT ?", [param!]), { code: "bad_request" });
});

test("a query ends with its signal, its timeout or its device", async () => {
  await using device = await enrol();
  const controller = new AbortController();
  const aborted = assert.rejects(device.sql(ENDLESS, [], { signal: controller.signal }), { name: "AbortError" });
  const stopped = assert.rejects(device.sql(ENDLESS), { code: "failed" });
  await assert.rejects(device.sql(ENDLESS, [], { timeout_ms: 10 }), { code: "unavailable" });
  controller.abort();
  await aborted;
  await device.close();
  await stopped;
});

test("orders come in pages", async () => {
  await using device = await enrol();
  const [till, day] = [new Till(device), randomName()];
  await till.declareBooks({ days: [day], ...PATIENT });
  for (const id of ["a", "b", "c"]) {
    await till.sell(`north/${day}/bar/${id}`, [{ item: "cola", count: 2, price: 300, unlimited: true }], { customer: { name: id } });
  }
  const page = await till.orders({ limit: 2 });
  const rest = await till.orders({ after: page.next });
  assert.deepEqual([...page.orders, ...rest.orders].map((order) => order.customer.name), ["c", "b", "a"]);
  assert.equal(rest.next, null);
  assert.deepEqual(await device.sql("SELECT item, sum(worth) AS worth FROM lines GROUP BY item"), [{ item: "cola", worth: 1800 }]);
});
