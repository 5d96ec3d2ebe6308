import assert from "node:assert/strict";
import { test } from "node:test";
import { Gate, Till, randomName } from "../src/index.js";
import { PATIENT, WAIT, enrol } from "./cluster.js";

test("a till sells by the catalog", async (context) => {
  const [operator, device, item] = [await enrol("operator"), await enrol("till"), randomName()];
  context.after(() => Promise.all([operator.close(), device.close()]));
  const [office, till] = [new Till(operator), new Till(device)];
  await operator.stock.create("north", [{ item, seats: [["A1-A2"]] }], PATIENT);
  await office.deleteItem("north", item);
  await operator.stock.create("north", [{ item, seats: [["A1", "A2"]] }], PATIENT);
  await office.setItem("north", item, { title: "Stalls", price: 4500 });
  while (!(await till.catalog()).some((it) => it.item === item && it.title === "Stalls")) await device.sync(PATIENT);

  const sold = await till.sell(`north/${item}/box/1`, [{ item }], WAIT);
  assert.equal(sold.outcome === "confirmed" && sold.total, 4500);
  await assert.rejects(till.sell(`north/${item}/box/2`, [{ item, price: 1 }]), { code: "rejected" });
  await assert.rejects(till.sell(`north/${item}/box/2`, [{ item, price: NaN }]), { code: "bad_request" });
  assert.deepEqual((await office.seatMap("north", item))[0]?.[1], { label: "A2", state: "free" });
  await office.setItem("north", item, { closed: true });
  assert.deepEqual(await office.sell(`north/${item}/box/3`, [{ item }]), { outcome: "refused", reason: "closed", index: 0 });
});

test("an order is found, transferred and voided", async (context) => {
  const [device, item] = [await enrol("operator"), randomName()];
  context.after(() => device.close());
  const [till, gate, ticket] = [new Till(device), await Gate.open(device, item, PATIENT), [{ item, price: 900, admits: true }]];
  await device.stock.create("north", [{ item, count: 5 }], PATIENT);
  await till.sell(`north/${item}/box/1`, ticket, { customer: { name: "Zoë Müller" }, ...WAIT });
  const { sale } = (await till.findOrders("MULL zoe", { days: [item] })).orders[0]!;
  const [old] = await till.codes(sale);
  const moved = await till.transfer(sale, { name: "Grace" }, { codes: true });
  assert.equal((await gate.scan(old!.code)).verdict, "void");
  assert.equal((await gate.scan(moved.codes![0]!.code)).verdict, "admitted");
  assert.deepEqual((await till.order(sale)).lines[1]?.holder, { name: "Grace" });

  await till.sell(`north/${item}/box/2`, ticket, WAIT);
  assert.equal((await till.void(`north/${item}/box/2`)).total, 900);
  await assert.rejects(till.void(`north/${item}/box/2`), { code: "conflict" });
  for (const matching of [{}, { email: undefined }, { name: " " }, undefined]) {
    const options = { matching: matching as Record<string, string> };
    await assert.rejects(till.erase(`north/${item}/box/1`, options), /names nobody/);
  }
  assert.equal((await till.erase(`north/${item}/box/1`, { matching: { name: "Nobody" } })).people, 0);
  assert.equal((await till.erase(`north/${item}/box/1`)).people, 2);
});

test("a reservation is confirmed once, or cancelled", async (context) => {
  const [device, item] = [await enrol("operator"), randomName()];
  context.after(() => device.close());
  const [till, paid, declined] = [new Till(device), `north/${item}/box/1`, `north/${item}/box/2`];
  await device.stock.create("north", [{ item, seats: [["A1", "A2"]] }], PATIENT);
  const reserved = await till.reserve(paid, [{ item, price: 900 }], WAIT);
  await till.reserve(declined, [{ item, price: 900 }], { lasts_ms: 3_600_000, ...WAIT });
  assert.equal(await till.cancel(declined), true);
  await assert.rejects(till.confirm(declined), { code: "conflict", state: "ended" });
  assert.deepEqual(await till.reservations(), [reserved]);
  const [first, second] = await Promise.all([till.confirm(paid, { tender: "card" }), till.confirm(paid)]);
  assert.deepEqual(first, second);
  await assert.rejects(till.cancel(paid), { code: "conflict", state: "confirmed" });
  assert.equal((await till.takings(item)).total, 900);
});
