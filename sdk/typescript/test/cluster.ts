/** Devices of the real cluster that scripts/test-sdks starts. */

import { execFileSync } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type AnyRows, Device } from "../src/index.js";

/** Only a failing test waits this long. */
export const PATIENT = { timeout_ms: 120_000 };
export const WAIT = { wait_ms: 120_000 };
/** A device whose proxy is not there is as offline as one in a field. */
export const NO_NETWORK = { proxy: "socks5://nobody:nothing@127.0.0.1:1" };

const scratch = mkdtempSync(join(tmpdir(), "seamline-"));
process.on("exit", () => rmSync(scratch, { recursive: true }));

export function token(role = "member", name = "node"): string {
  const command = ["token", "--cluster", process.env.SEAMLINE_CLUSTER!, "--home", "north", "--name", name, "--role", role];
  return execFileSync(process.env.SEAMLINE!, command, { encoding: "utf8" });
}

export function directory(): string {
  return mkdtempSync(join(scratch, "device-"));
}

export function enrol<Rows = AnyRows>(role = "member", where = directory(), name?: string): Promise<Device<Rows>> {
  return Device.open<Rows>(where, { token: token(role, name) });
}

export { first } from "./first.js";
