import assert from "node:assert/strict";
import { test } from "node:test";
import { type Edits, Till, randomName } from "../src/index.js";
import { enrol } from "./cluster.js";

const BEERS = [{ item: "beer", count: 3, price: 510, unlimited: true, discount: 10, tax_rate: 20 }];

test("a split payment is corrected and partly refunded", async (context) => {
  const [device, day] = [await enrol("operator"), randomName()];
  context.after(() => device.close());
  const [till, sale, tenders] = [new Till(device), `north/${day}/bar/1`, [{ tender: "cash", amount: 400 }, { tender: "card" }]];
  for (const currency of ["GBP", "EUR"]) await till.setItem("north", `${day}-${currency}`, { price: 1, unlimited: true, currency });
  const sold = await till.sell(sale, BEERS, { discount: 100, tenders, tip: 50, currency: "GBP" });
  assert.ok(sold.outcome === "confirmed");
  assert.deepEqual([sold.total, sold.tip, sold.tax, sold.tenders[1]], [1400, 50, 234, { tender: "card", amount: 1050, tip: 50 }]);
  assert.deepEqual((await till.correct(sale, { tender: "voucher" })).tenders, [{ tender: "voucher", amount: 1450, tip: 50 }]);
  assert.equal((await till.refund(sale, { places: [3], tender: "cash" })).total, 466);
  assert.deepEqual((await till.takings(day)).takings.map((it) => [it.tender, it.drawer]), [["cash", -466], ["voucher", 1450]]);

  await assert.rejects(till.sell(`${sale}b`, BEERS, { tenders: [{ tender: "cash", amount: NaN }] }), { code: "bad_request" });
  await till.sell(`${sale}b`, BEERS, { currency: "EUR" });
  await assert.rejects(till.takings(day), { code: "bad_request" });
  assert.deepEqual((await till.takingsByCurrency(day)).map((it) => [it.currency, it.total]), [["EUR", 1500], ["GBP", 934]]);
});

test("an app's rows are saved with the sale or not at all", async (context) => {
  const [device, day] = [await enrol("operator"), randomName()];
  context.after(() => device.close());
  const [till, sale, also] = [new Till(device), `north/${day}/bar/1`, (edits: Edits) => edits.add("north", day, 1)];
  await assert.rejects(till.sell(sale, BEERS, { also: async (edits) => also(edits) }), { code: "misuse" });
  await assert.rejects(till.sell(sale, BEERS, { also, tip: -1 }), { code: "bad_request" });
  await till.sell(sale, BEERS, { also });
  await assert.rejects(till.sell(sale, BEERS, { also }), { code: "conflict" });
  await till.refund(sale, { also });
  await till.reserve(`${sale}b`, BEERS);
  await till.confirm(`${sale}b`, { also });
  await till.confirm(`${sale}b`, { also });
  await device.watch("north", day);
  assert.equal(device.read((view) => view.count("north", day)), 3);
});
