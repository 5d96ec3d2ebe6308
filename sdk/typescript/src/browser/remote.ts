/** Stand-ins on a page for objects in the worker. Every method of one is a call, and returns a promise. */

import { SeamlineError } from "../errors.js";
import { checkNotAsync, checkUnlocked, notLazy, whileLocked } from "../native.js";
import { Edits, Transaction } from "../transaction.js";
import type { Connection, Run } from "./connection.js";
import { type Call, DEVICE, type Kept, type Recording, pack, unpack } from "./protocol.js";

/** An object's methods, each made asynchronous. Those that already are keep their types exactly. */
export type Remote<T> = {
  readonly [K in keyof T & string]: T[K] extends (...parameters: never[]) => Promise<unknown>
    ? T[K]
    : T[K] extends (...parameters: infer Parameters) => infer Result
      ? (...parameters: Parameters) => Promise<Result>
      : T[K] extends object
        ? Remote<T[K]>
        : T[K];
};

const DONE = { done: true, value: undefined };

/** The methods of a transaction that return nothing, and so can be called later. */
const EDITS = new Set([Edits, Transaction].flatMap(({ prototype }) => Object.keys(Object.getOwnPropertyDescriptors(prototype))));
for (const other of ["constructor", "group"]) EDITS.delete(other);

/** An object in the worker: the device, or something that a call has made. */
export class Target {
  #isClosed = false;
  /** It exists in that run, or will once this resolves. */
  #made: { run: Run; isPending?: Promise<unknown> } | undefined;
  readonly #close = (): void => this.close();

  constructor(
    private readonly connection: Connection,
    private readonly origin?: { id: number; kind: Kept["kind"]; run: Run; makeAgain?: (run: Run) => Promise<unknown> },
  ) {
    if (origin) this.#noteMade({ run: origin.run });
  }

  async call(path: string[], given: unknown[]): Promise<unknown> {
    checkUnlocked();
    let signal: AbortSignal | undefined;
    const parameters = pack(given, (value) => {
      if (typeof value === "function") return { closure: record(value as (transaction: object) => unknown) };
      return value instanceof AbortSignal ? { isAborted: (signal = value).aborted } : undefined;
    });
    const call = { target: this.origin?.id ?? DEVICE, path, parameters };
    for (;;) {
      let askedOf: Run | undefined;
      try {
        if (this.#isClosed) throw new SeamlineError("closed", "it is closed");
        return await this.connection.withRun((run) => this.#ask((askedOf = run), call, signal));
      } catch (error) {
        if (path[0] === "next" && (this.#isClosed || this.connection.isClosed)) return DONE;
        // The worker would still answer it, to nobody, and go on from there.
        if (path[0] === "next" && !askedOf?.isOver && (error as SeamlineError).state === "in_doubt") this.#release();
        if (!askedOf?.isOver || !this.origin || this.origin.kind === "other") throw error;
        if (!this.origin.makeAgain) throw ended();
      }
    }
  }

  close(): void {
    this.#isClosed = true;
    this.#release();
  }

  /** An object on which any name that `own` lacks is a method of this one's, or leads to some. */
  standIn<T>(own: object, path: string[] = []): T {
    const get = (own: object, name: string | symbol): unknown => {
      // `await`, JSON and frameworks all look for some name on whatever they are given.
      const isOwn = typeof name === "symbol" || name === "then" || name === "toJSON" || /^[_$]/.test(name);
      if (isOwn || name in (typeof own === "function" ? Object.prototype : own)) return Reflect.get(own, name);
      return this.standIn((...given: unknown[]) => this.call([...path, name], given), [...path, name]);
    };
    return new Proxy(own, { get }) as T;
  }

  /** Ends the object in the worker. A later call has it made again, as after a restart. */
  #release(): void {
    const made = this.#made;
    if (!made) return;
    this.#made = undefined;
    made.run.closers.delete(this.#close);
    const release = (): void => made.run.post({ type: "release", run: made.run.id, target: this.origin!.id });
    if (made.isPending) made.isPending.then(release, () => {});
    else release();
  }

  async #ask(run: Run, call: Call, signal?: AbortSignal): Promise<unknown> {
    const id = this.connection.newId();
    const abort = (): void => run.post({ type: "abort", run: run.id, id });
    signal?.addEventListener("abort", abort);
    try {
      const { value, kept } = await this.#whenMade(run, () => run.ask(id, id, call));
      if (!kept) return unpack(value);
      const makeAgain = (run: Run): Promise<unknown> => this.#whenMade(run, () => run.ask(this.connection.newId(), id, call));
      // A procedure may do more than make what it returns.
      const mayRepeat = kept.kind !== "stream" && call.path[0] !== "call";
      return new Target(this.connection, { id, kind: kept.kind, run, makeAgain: mayRepeat ? makeAgain : undefined }).#asKept(kept);
    } finally {
      signal?.removeEventListener("abort", abort);
    }
  }

  #whenMade<T>(run: Run, work: () => Promise<T>): Promise<T> {
    if (this.#isClosed) throw new SeamlineError("closed", "it is closed");
    if (this.origin && this.#made?.run !== run) {
      if (!this.origin.makeAgain) throw ended();
      const [earlier, isPending] = [this.#made, this.origin.makeAgain(run)];
      this.#noteMade({ run, isPending });
      isPending.catch(() => this.#made?.run === run && (this.#made = earlier));
    }
    return this.#made?.isPending?.then(work) ?? work();
  }

  #noteMade(made: { run: Run; isPending?: Promise<unknown> }): void {
    this.#made = made;
    if (this.origin?.kind !== "other") made.run.closers.add(this.#close);
  }

  #asKept({ kind, fields }: Kept): object {
    if (kind === "other") return this.standIn(fields);
    const standIn: object = this.standIn({
      ...fields,
      close: this.#close,
      return: async () => (this.close(), DONE),
      [Symbol.asyncIterator]: () => standIn,
      ...(Symbol.dispose ? { [Symbol.dispose]: this.#close } : {}),
    });
    return standIn;
  }
}

/** Runs a closure here and now, and notes its edits for the worker to make. */
function record(closure: (transaction: object) => unknown): Recording {
  const cannotRead = (): SeamlineError =>
    new SeamlineError("misuse", "on a page a closure can only edit: read with `device.view`, or in a procedure of your own worker");
  if (closure.length > 1) throw cannotRead();
  const edits: Recording["edits"] = [];
  let isOver = false;
  const edit = (name: string, parameters: unknown[]): void => {
    if (isOver) throw new SeamlineError("misuse", "edits can be made only inside their closure");
    edits.push([name, pack(parameters) as unknown[]]);
  };
  const get = (_: object, name: string | symbol): unknown => {
    if (typeof name === "symbol" || !EDITS.has(name)) throw cannotRead();
    return (...parameters: unknown[]) => edit(name, parameters);
  };
  try {
    const value = whileLocked(() => closure(new Proxy({}, { get })));
    checkNotAsync(notLazy(value));
    return { edits, value: pack(value) };
  } finally {
    isOver = true;
  }
}

function ended(): SeamlineError {
  return new SeamlineError("unavailable", "the device has restarted or was frozen, which ends a stream, or what a procedure returned: make a new one");
}
