/** The worker that a page has started: it waits to be the owner, and then serves every tab. See `protocol.ts`. */

import { Device } from "../device.js";
import type { AnyRows } from "../rows.js";
import { loadModule, whenCrashed } from "./module.js";
import { type ToPage, type ToWorker, endOf, hold, names, packError, spin } from "./protocol.js";
import { type Procedures, Session } from "./session.js";
import { inUse } from "./storage.js";

/** By then a page that was leaving has ended its worker, or has been kept. */
const STILL_MS = 3000;

type Start = ToWorker & { type: "start" };

/**
 * Serves the device to the page that started this worker, and to the origin's other tabs. Call it once, as the worker starts.
 * Each procedure is given the device and then the page's parameters, and may use closures that read.
 */
export function serve<Rows = AnyRows>(procedures: Procedures<Rows> = {}): void {
  whenCrashed((reason) => tell({ type: "crashed", reason }));
  const stopped = heard("stop").then(({ keepsStill }) => keepsStill && spin(STILL_MS));
  heard("start")
    .then((start) => (start.task === "open" ? own(start, procedures, stopped) : runErrand(start)))
    .then(
      (value) => tell({ type: "ended", value }),
      (error: unknown) => tell({ type: "ended", failure: packError(error) }),
    );
  tell({ type: "started" });
}

function runErrand({ task, name, options }: Start): Promise<unknown> {
  return navigator.locks.request(names.ownerLock(name), { ifAvailable: true }, (lock) => {
    if (!lock) throw inUse(name);
    return task === "salvage" ? Device.salvage(name) : Device.moveTo(name, options as { token: string });
  });
}

async function own<Rows>(start: Start, procedures: Procedures<Rows>, stopped: Promise<unknown>): Promise<void> {
  // By its turn the site may be out of reach, or have another release. Opening tries again after a failure.
  loadModule().catch(() => {});
  const waiting = new AbortController();
  void stopped.then(() => waiting.abort());
  try {
    await navigator.locks.request(names.ownerLock(start.name), { signal: waiting.signal }, async () => {
      tell({ type: "opening" });
      await serveUntil(stopped, start, await Device.open<Rows>(start.name, start.options), procedures);
    });
  } catch (error) {
    if (error !== waiting.signal.reason) throw error;
  }
}

async function serveUntil<Rows>(stopped: Promise<unknown>, { name, page }: Start, device: Device<Rows>, procedures: Procedures<Rows>): Promise<void> {
  const run = crypto.randomUUID();
  await hold(names.lifeLock(run));
  let isStopping = false;
  const join = (port: BroadcastChannel | typeof self): Session<Rows> => {
    const session = new Session(device, procedures, run, port);
    port.addEventListener("message", (event) => isStopping || session.receive((event as MessageEvent<ToWorker>).data));
    return session;
  };
  join(self).greet();

  const [tabs, others] = [new BroadcastChannel(names.deviceChannel(name)), new Map<string, Session<Rows>>()];
  tabs.onmessage = ({ data }: MessageEvent<ToWorker>) => {
    if (data.type !== "hello" || data.page === page || isStopping) return;
    if (!others.has(data.page)) {
      const channel = new BroadcastChannel(names.pageChannel(data.page));
      others.set(data.page, join(channel));
      void endOf(data.page).then(() => {
        others.get(data.page)!.end();
        others.delete(data.page);
        channel.close();
      });
    }
    others.get(data.page)!.greet();
  };
  tabs.postMessage({ type: "opened" } satisfies ToPage);

  await stopped;
  isStopping = true;
  await device.close();
  // Closing has answered every call, and those answers go first.
  await new Promise((wake) => setTimeout(wake));
}

function heard<Type extends ToWorker["type"]>(type: Type): Promise<ToWorker & { type: Type }> {
  return new Promise((resolve) => addEventListener("message", ({ data }) => data?.type === type && resolve(data)));
}

function tell(message: ToPage): void {
  postMessage(message);
}
