/** `test/cluster.ts`, for a worker. */

import { type AnyRows, Device, type OpenOptions, randomName } from "../../../src/browser/worker.js";

export const PATIENT = { timeout_ms: 120_000 };
export const WAIT = { wait_ms: 120_000 };
/** A browser has no proxy to be missing, so the device is set offline before it can have connected. */
export const NO_NETWORK = {};

const open = Device.open;
Device.open = async <Rows>(name: string, options?: OpenOptions) => {
  const device = await open<Rows>(name, options);
  if (options === NO_NETWORK) device.setOffline(true);
  return device;
};

/** The tests sell after a restart what was held before it, so their usual role is one that keeps its rights. */
export function token(role = "member", name = "node"): string {
  const request = new XMLHttpRequest();
  request.open("GET", `/token?${new URLSearchParams({ role: role === "member" ? "kiosk" : role, name })}`, false);
  request.send();
  return request.responseText;
}

export const directory = randomName;

export function enrol<Rows = AnyRows>(role = "member", where = directory(), name?: string): Promise<Device<Rows>> {
  return Device.open<Rows>(where, { token: token(role, name) });
}

export { first } from "../../first.js";
