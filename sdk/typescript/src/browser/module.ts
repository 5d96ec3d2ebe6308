/**
 * Loads `crates/browser` in a dedicated worker.
 *
 * WebAssembly cannot unwind a panic, so the module's memory is unsound after one. Nothing calls it again, and the worker ends,
 * which to the files is a kill.
 */

import { SeamlineError } from "../errors.js";
import { type Closures, type Place, type RawDevice, install } from "../loader.js";
import type { Request } from "../native.js";
import load, * as wasm from "../wasm/seamline.js";
import { escaped, folderOf, inUse, noteEnrolled, onceFree, presenceOf } from "./storage.js";
import { jspi, soon } from "./suspend.js";

const NOT_IN_BROWSERS = ["witness", "proxy", "nearby"];
/** An idle device notices within this that its files are gone. */
const PRESENCE_INTERVAL_MS = 2000;

const entered = new Set<string>();
let loading: Promise<void> | undefined;
let crash: string | undefined;
let onCrash = (reason: string): void => reportError(new Error(`Seamline has ended this worker: ${reason}`));

/** Says whom to tell, just before the worker ends. */
export function whenCrashed(tell: (reason: string) => void): void {
  onCrash = tell;
}

function end(reason: unknown): void {
  if (crash !== undefined) return;
  crash = String(reason);
  onCrash(crash);
  self.close();
}

/** The module throws only if it has trapped, or has run out of stack. */
function guarded<T>(call: () => T): T {
  try {
    if (crash === undefined) return call();
  } catch (error) {
    end(error);
  }
  throw stopped();
}

function stopped(): SeamlineError {
  return new SeamlineError("unavailable", `the device has stopped, so this call may or may not have been saved: ${crash}`, "in_doubt");
}

export function loadModule(): Promise<void> {
  return (loading ??= loadOnce());
}

async function loadOnce(): Promise<void> {
  if (!("FileSystemSyncAccessHandle" in globalThis)) {
    throw new SeamlineError("misuse", "seamline/worker runs only in a dedicated worker: a page imports seamline/browser");
  }
  const exported = await load().catch((error: unknown) => {
    loading = undefined;
    throw new SeamlineError("failed", `could not load seamline_bg.wasm (${error}): serve it beside the package's scripts`);
  });
  const runSlowJob = jspi?.promising(exported.seamline_run_slow_job);
  wasm.prepare(end, runSlowJob && (() => soon(() => runSlowJob().catch(end))));
  // The module's own timers and sockets call it with no guard.
  addEventListener("error", ({ error }) => error instanceof WebAssembly.RuntimeError && end(error));
}

/** It is made before the module is loaded, so it waits for its first request. */
class LazyDevice implements RawDevice {
  #raw: wasm.RawDevice | undefined;

  constructor(private readonly ring: () => void) {}

  start(id: number, request: string, closures: Closures): string | null {
    if (!this.#raw && entered.size === 0) throw new SeamlineError("closed", "the device is not open");
    return guarded(() => (this.#raw ??= new wasm.RawDevice(() => soon(this.ring))).start(id, request, closures) ?? null);
  }

  turn(closures: Closures): string[] {
    return guarded(() => this.#raw?.turn(closures) ?? []);
  }

  free(): void {
    guarded(() => this.#raw?.free());
    this.#raw = undefined;
  }
}

async function enter(name: string, request: Request): Promise<Place> {
  const [refused, directory] = [NOT_IN_BROWSERS.find((option) => request[option]), escaped(name)];
  if (refused) throw new SeamlineError("bad_request", `a browser's device has no \`${refused}\`: leave that option out`);
  await loadModule();
  if (entered.has(directory)) throw inUse(name);
  entered.add(directory);
  let watcher: ReturnType<typeof setInterval> | undefined;
  const leave = (): void => {
    clearInterval(watcher);
    watcher = undefined;
    entered.delete(directory);
    guarded(() => wasm.unmount(directory));
  };
  try {
    const folder = await folderOf(name);
    await onceFree(name, () => wasm.mount(directory, folder));
    // No page can tell that its profile is a copy, so no right outlasts a run. Nor is one held where its sale could vanish.
    const tenure = (await navigator.storage.persisted()) ? "one_run" : "per_sale";
    const ask: Place["ask"] = async (ask) => {
      const answer = await ask({ ...request, directory: `/${directory}`, tenure });
      // A full disk must still open.
      if (request["call"] === "open") await noteEnrolled(folder).catch(() => {});
      return answer;
    };
    const isPresent = presenceOf(folder);
    const stillThere = async (): Promise<void> => {
      const isThere = await isPresent().catch(({ message }: Error) => {
        throw new SeamlineError("failed", `this call may or may not have been saved, since ${message}`, "in_doubt");
      });
      // Once it has left, the app may delete it.
      if (!isThere && watcher) end(`the browser has deleted the files of ${name}, as when a site's data is cleared`);
      if (crash !== undefined) throw stopped();
    };
    watcher = setInterval(() => stillThere().catch(() => {}), PRESENCE_INTERVAL_MS);
    return { ask, stillThere, leave };
  } catch (error) {
    leave();
    throw error instanceof SeamlineError ? error : new SeamlineError("failed", `could not open the files of ${name}: ${error}`);
  }
}

install({
  RawDevice: LazyDevice,
  borrowed: (call) => guarded(() => wasm.borrowed(call)),
  pause: () => guarded(wasm.pause),
  enter,
});
