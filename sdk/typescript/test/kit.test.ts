/** Tests as an app would write them, each with a cluster of its own. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Cluster } from "../src/testing.js";

interface Rows {
  [key: `job/${string}`]: { state: string };
  priority: number;
}

test("the later write wins though it was made offline", async () => {
  await using cluster = await Cluster.start();
  const office = await cluster.device<Rows>("office", "north");
  const van = await cluster.device<Rows>("van", "north");
  await office.watch("north", "");
  const shown = () => office.read((view) => [view.get("north", "job/7")?.state, view.get("north", "priority")]);

  van.setOffline(true);
  for (const [device, state, priority] of [[office, "open", 9], [van, "done", 1]] as const) {
    await device.transact((tx) => {
      tx.put("north", "job/7", { state });
      tx.putGreatest("north", "priority", priority);
    });
    await setTimeout(3);
  }
  await cluster.sync(office);
  assert.deepEqual(shown(), ["open", 9]);

  van.setOffline(false);
  await cluster.sync(van, office);
  assert.deepEqual(shown(), ["done", 9]);
});

test("a cluster has one server only if its test accepts that", async () => {
  await assert.rejects(Cluster.start({ servers: 1 }));
  await using cluster = await Cluster.start({ servers: 1, acceptOneDisk: true });
  await cluster.device("till", "north");
});

test("a delivery that is booked twice is added once", async () => {
  await using cluster = await Cluster.start();
  const { stock } = await cluster.device("office", "north", "operator");
  await stock.create("north", [{ item: "valve", count: 1 }]);
  const book = (count: number) => stock.add("north", [{ item: "valve", count }], { key: "note-17" });
  await book(100);
  await book(100);
  await assert.rejects(book(7), { code: "key_reused" });
  assert.equal((await stock.item("north", "valve")).stock, 101);
});
