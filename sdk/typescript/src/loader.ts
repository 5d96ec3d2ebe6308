/** What differs between Node and a browser's worker. Each entry of the package installs its own. */

import type { Request } from "./native.js";

/** Runs the closure of the request with that id. It returns nothing if that threw. */
export type Closures = (id: number, given: string) => string | undefined;

/** One device's requests, as in `crates/api/src/embedded`. */
export interface RawDevice {
  start(id: number, request: string, closures: Closures): string | null;
  turn(closures: Closures): string[];
  free(): void;
}

/** A directory that is ready for a device. */
export interface Place {
  /** Makes the request that it was entered for. */
  ask<T>(ask: (request: Request) => Promise<T>): Promise<T>;
  /** Resolves if what has been saved so far is still in the directory. If that is gone, the device ends. */
  stillThere(): Promise<void>;
  leave(): void;
}

export interface Loader {
  /** `ring` is called from the event loop whenever `turn` has something to do. */
  RawDevice: new (ring: () => void) => RawDevice;
  borrowed(call: string): string;
  /** Lets the device's own work go on for a moment, with no return to the event loop. */
  pause(): void;
  /** Only where a directory has to be made ready. */
  enter?(directory: string, request: Request): Promise<Place>;
}

export let loader: Loader;

export function install(chosen: Loader): void {
  loader = chosen;
}
