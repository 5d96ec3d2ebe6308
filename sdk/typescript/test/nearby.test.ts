import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Device } from "../src/index.js";
import { PATIENT, directory, token } from "./cluster.js";

test("neighbours find each other, and take a revocation", { timeout: PATIENT.timeout_ms }, async ({ signal }) => {
  const open = (nearby: string) => Device.open(directory(), { token: token(), nearby });
  await assert.rejects(open("somewhere"), { code: "bad_request" });
  await using one = await open("127.0.0.1:0");
  await using other = await open("127.0.0.1:0");
  while (other.status().neighbours === 0) await sleep(50, undefined, { signal });
  await using third = await open(one.nearby!);
  assert.match(third.nearby!, /^127\.0\.0\.1:[1-9]\d*$/);
  assert.notEqual(third.nearby, one.nearby);

  const unusedId = "00000000000000a2";
  const command = ["cluster", "revoke", unusedId, "--on-site", "--cluster", process.env.SEAMLINE_CLUSTER!];
  assert.equal(await one.revokeOnSite(execFileSync(process.env.SEAMLINE!, command, { encoding: "utf8" })), unusedId);
});
