/**
 * A device on a web page. It runs in a worker, so every call returns a promise. Otherwise the API is Node's.
 *
 * `docs/browser.md` is the guide.
 */

import type { Device as InWorker } from "../device.js";
import type { LiveQuery } from "../queries.js";
import type { AnyRows, Key, Row, Under } from "../rows.js";
import { type LiveSql, type Params, type SqlOptions, type SqlRow, checked } from "../sql.js";
import type * as tickets from "../tickets.js";
import type { Transaction, View } from "../transaction.js";
import type { Commit, Need, Refused, Salvage, Spent, Timeout, Wait } from "../types.js";
import { Connection, startWorker } from "./connection.js";
import { names } from "./protocol.js";
import { type Remote, Target } from "./remote.js";
import { MAY_VANISH, checkSupported, escaped, inUse, isEnrolled, onceFree, removeFolder } from "./storage.js";

export type * from "../api.js";
export { SeamlineError } from "../errors.js";
export { Row } from "../rows.js";
export { randomName } from "../tickets.js";
export type { Remote };

/** Firefox asks its user, who may never answer. A later yes counts from the next run. */
const PERSIST_WAIT_MS = 1000;

export interface OpenOptions {
  /** From `seamline token --browser`. Only the first opening needs it, and a network. */
  token?: string;
  /** Starts the app's own worker, which calls `serve` from `seamline/worker`. */
  worker?: () => Worker;
  /** Called when the device has begun another run, after a crash or in another tab. What it held is then gone. */
  onRestart?: () => void;
}

/** What a closure is given on a page. It cannot read. */
export type PageTransaction<Rows = AnyRows> = Omit<Transaction<Rows>, keyof View | "group">;

interface PageView<Rows> extends Remote<Omit<View<Rows>, "get" | "scan">> {
  get<K extends Key<Rows>>(scope: string, key: K): Promise<Rows[K] | undefined>;
  scan<P extends string>(scope: string, prefix: P, page?: { after?: string; limit?: number }): Promise<Row<Under<Rows, P>>[]>;
}

type Calls<Procedures> = {
  [Name in keyof Procedures]: Procedures[Name] extends (device: never, ...parameters: infer Parameters) => infer Result
    ? (...parameters: Parameters) => Promise<Awaited<Result>>
    : never;
};

/** @typeParam Procedures - The type of what the app's own worker gave to `serve`. */
export interface Device<Rows = AnyRows, Procedures = unknown>
  extends Remote<Omit<InWorker<Rows>, "read" | "readAsync" | "index" | "transact" | "rehearse" | "spend" | "live" | "sql" | "liveSql">>,
    AsyncDisposable {
  /** If not, the browser may delete the device at any time. It then holds no rights, and only a receipt is final. */
  readonly persistent: boolean;
  /** What to tell the user if it is not persistent. */
  readonly warning: string | undefined;
  /** Each call reads from one state of the view. */
  readonly view: PageView<Rows>;
  readonly call: Calls<Procedures>;
  transact<T>(body: (transaction: PageTransaction<Rows>) => T): Promise<Commit<T>>;
  rehearse<T>(body: (transaction: PageTransaction<Rows>) => T): Promise<T>;
  spend<T>(needs: readonly Need[], body: (transaction: PageTransaction<Rows>) => T, options?: Wait): Promise<(Spent & { value: T }) | Refused>;
  live<P extends string>(...shapes: { scope: string; prefix: P }[]): Promise<LiveQuery<Under<Rows, P>>>;
  sql<T = SqlRow>(text: string, params?: Params, options?: SqlOptions): Promise<T[]>;
  liveSql<T = SqlRow>(text: string, params?: Params): Promise<LiveSql<T>>;
}

/** What a page's device has for its tills and gates. */
interface Ticketing {
  till: Till;
  openGate(day: string, options?: Timeout): Promise<Gate>;
}
type AnyDevice = Pick<Device, "id" | "persistent">;

export const Device = {
  /** Opens the device of that name in this origin's storage. Any number of tabs may have it open. */
  async open<Rows = AnyRows, Procedures = unknown>(name: string, options: OpenOptions = {}): Promise<Device<Rows, Procedures>> {
    const { worker = defaultWorker, onRestart, ...opening } = options;
    await prepare(name);
    const own: Record<string | symbol, unknown> = { close: () => connection.close() };
    if (Symbol.asyncDispose) own[Symbol.asyncDispose] = own["close"];
    const connection = new Connection(name, opening, worker, ({ fields }) => {
      const [isRestart, persistent] = ["id" in own, fields["tenure"] !== "per_sale"];
      Object.assign(own, fields, { persistent, warning: persistent ? undefined : MAY_VANISH });
      if (isRestart) onRestart?.();
      else if (!persistent) console.warn(`Seamline: ${MAY_VANISH}`);
    });
    const target = new Target(connection);
    // The worker would see only what `toJSON` had made of a parameter.
    for (const query of ["sql", "liveSql"]) {
      own[query] = async (text: string, params: Params = [], ...rest: unknown[]) => target.call([query], [text, checked(params), ...rest]);
    }
    try {
      // Another tab's worker was opened without this token.
      await connection.withRun(async (run) => run.isOfAnotherTab && opening.token != null && target.call(["checkToken"], [opening.token]));
    } catch (error) {
      await connection.close();
      throw error;
    }
    return target.standIn(own);
  },

  /** Whether a device of that name has enrolled here, and so needs no token. */
  exists: isEnrolled,

  /** Deletes a closed device, with its key and all that no server has received. */
  async delete(name: string): Promise<void> {
    checkSupported();
    await navigator.locks.request(names.ownerLock(name), { ifAvailable: true }, (lock) => {
      if (!lock) throw inUse(name);
      const isBusy = (error: DOMException): boolean | Promise<never> => error.name !== "NoModificationAllowedError" && Promise.reject(error);
      return onceFree(name, () => removeFolder(name).then(() => true, isBusy));
    });
  },

  /** As in Node, for a device that no tab has open. */
  async moveTo(name: string, { token, worker = defaultWorker }: Pick<OpenOptions, "worker"> & { token: string }): Promise<void> {
    await prepare(name);
    await startWorker(worker, { task: "moveTo", name, options: { token } }).ended;
  },

  /** As in Node, for a device that no tab has open. */
  async salvage(name: string, { worker = defaultWorker }: Pick<OpenOptions, "worker"> = {}): Promise<Salvage | null> {
    await prepare(name);
    return (await startWorker(worker, { task: "salvage", name, options: undefined }).ended) as Salvage | null;
  },
};

export type Till = Remote<tickets.Till>;
export const Till = function (device: Ticketing): Till {
  return device.till;
} as unknown as new (device: AnyDevice) => Till;

export type Gate = Remote<tickets.Gate>;
export const Gate = {
  /** Watches the day's list, and resolves once the device holds it. */
  open(device: AnyDevice, day: string, options?: Timeout): Promise<Gate> {
    return (device as unknown as Ticketing).openGate(day, options);
  },
};

async function prepare(name: string): Promise<void> {
  escaped(name);
  checkSupported();
  if (await navigator.storage.persisted().catch(() => false)) return;
  await Promise.race([navigator.storage.persist?.().catch(() => false), new Promise((wake) => setTimeout(wake, PERSIST_WAIT_MS))]);
}

/** Bundlers look for just this expression. */
function defaultWorker(): Worker {
  return new Worker(new URL("./default-worker.js", import.meta.url), { type: "module" });
}
