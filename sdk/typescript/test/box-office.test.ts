import assert from "node:assert/strict";
import { test } from "node:test";
import { Till, randomName } from "../src/index.js";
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
