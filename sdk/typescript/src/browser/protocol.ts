/**
 * What pages and workers say to each other.
 *
 * Each tab that opens a device starts a worker, which waits for the device's lock. The one that has it, the *owner*, opens the
 * files, and serves its own page and the other tabs. It also holds a lock named for its run, which each page waits for, and so
 * learns of its end however that comes. A call names its run, and no other run makes it.
 */

import { type ErrorCode, SeamlineError } from "../errors.js";
import { classOf } from "../native.js";
import { type RawRow, Row } from "../rows.js";

/** An owner that says nothing to another tab for so long is taken to be frozen. */
export const SILENCE_MAX_MS = 20_000;

/** The object that all others are reached from. */
export const DEVICE = 0;

export const names = {
  ownerLock: (device: string): string => `seamline/owner/${device}`,
  /** Held by a run or a page, for as long as that lasts. */
  lifeLock: (id: string): string => `seamline/life/${id}`,
  /** For `hello` and `opened`. */
  deviceChannel: (device: string): string => `seamline/device/${device}`,
  /** Between a page and another tab's worker. */
  pageChannel: (page: string): string => `seamline/page/${page}`,
};

export interface Port {
  postMessage(message: unknown): void;
}

/** The method at a path of names, of an object in the worker. */
export interface Call {
  target: number;
  path: string[];
  parameters: unknown;
}

/**
 * How an object in the worker is known to a page, by the id of the call that made it. After a restart, a `stream` has missed
 * events. The others are made again, unless a procedure returned them, and a `handle`, which only reads, is also asked again.
 */
export interface Kept {
  kind: "stream" | "handle" | "other";
  fields: Record<string, unknown>;
}

export type Failure = { name: string; message: string; code?: ErrorCode; state?: SeamlineError["state"] };

export type Task = "open" | "moveTo" | "salvage";

export type ToWorker =
  | { type: "start"; task: Task; name: string; options: object | undefined; page?: string }
  | { type: "stop"; keepsStill: boolean }
  | { type: "hello"; page: string }
  | { type: "ping" }
  | ({ type: "call"; run: string; id: number; keepAs: number; expires_ms?: number } & Call)
  | { type: "abort"; run: string; id: number }
  | { type: "release"; run: string; target: number };

export type ToPage =
  | { type: "started" | "opening" | "opened" | "pong" }
  | { type: "ready"; run: string; fields: Record<string, unknown> }
  | { type: "answer"; id: number; value?: unknown; kept?: Kept; failure?: Failure }
  /** These are a worker's last words, to its own page. */
  | { type: "ended"; value?: unknown; failure?: Failure }
  | { type: "crashed"; reason: string };

/** What a page's closure did, as each method's name and parameters, and what it returned. */
export interface Recording {
  edits: [string, unknown[]][];
  value: unknown;
}

/** What a structured clone lacks travels as a map with this one key, which no JSON has. */
const TAG = "seamline";
type Tagged = { row: RawRow } | { closure: Recording } | { isAborted: boolean };

/** Copies a value as it is now, fit for a structured clone. It honours `toJSON`, and reads through a framework's proxies, as JSON does. */
export function pack(value: unknown, special: (value: object) => Tagged | undefined = () => undefined): unknown {
  if (value === null || (typeof value !== "object" && typeof value !== "function")) return value;
  const tagged = value instanceof Row ? { row: value.raw } : special(value);
  if (tagged) return new Map([[TAG, tagged]]);
  const { toJSON } = value as { toJSON?: unknown };
  // A procedure gets dates and bytes as they are.
  if (typeof toJSON === "function" && toJSON !== Date.prototype.toJSON && !ArrayBuffer.isView(value)) {
    const json: unknown = toJSON.call(value);
    if (json !== value) return pack(json, special);
  }
  if (Array.isArray(value)) return Array.from(value, (item) => pack(item, special));
  const kind = classOf(value);
  if (typeof value === "object" && (kind === "Object" || !(kind in globalThis))) return mapValues(value, (field) => pack(field, special));
  try {
    return structuredClone(value);
  } catch {
    throw new SeamlineError("bad_request", `a ${kind || "function"} cannot pass between a page and its worker: give plain data`);
  }
}

export function unpack(value: unknown, special: (tagged: Tagged) => unknown = () => undefined): unknown {
  if (Array.isArray(value)) return value.map((item) => unpack(item, special));
  if (classOf(value) === "Object") return mapValues(value as object, (field) => unpack(field, special));
  const tagged: Tagged | undefined = value instanceof Map ? value.get(TAG) : undefined;
  return tagged === undefined ? value : "row" in tagged ? new Row(tagged.row) : special(tagged);
}

export function packError(error: unknown): Failure {
  if (error instanceof SeamlineError) return { name: error.name, message: error.message, code: error.code, state: error.state };
  return error instanceof Error ? { name: error.name, message: error.message } : { name: "Error", message: String(error) };
}

export function unpackError({ name, message, code, state }: Failure): Error {
  return code ? new SeamlineError(code, message, state) : Object.assign(new Error(message), { name });
}

/** Takes a lock, and keeps it until the result is called or its holder ends. */
export function hold(name: string): Promise<() => void> {
  return new Promise((held, failed) => navigator.locks.request(name, () => new Promise<void>(held)).catch(failed));
}

/** Resolves once a run or a page is over. */
export async function endOf(id: string, signal?: AbortSignal): Promise<void> {
  await navigator.locks.request(names.lifeLock(id), { mode: "shared", signal }, () => {});
}

function mapValues(object: object, map: (value: unknown) => unknown): object {
  return Object.fromEntries(Object.entries(object).map(([name, value]) => [name, map(value)]));
}

/** Keeps this thread from doing anything else. */
export function spin(duration_ms: number): void {
  for (const until = performance.now() + duration_ms; performance.now() < until; );
}
