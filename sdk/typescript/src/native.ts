/** The way to the library in Rust: requests and their answers, events, and the closures that Rust calls back. */

import { type ErrorCode, SeamlineError } from "./errors.js";
import { type Closures, type Place, loader } from "./loader.js";
import { Stream } from "./stream.js";

type Failure = { code: ErrorCode; message: string; state?: SeamlineError["state"] };
type Answer = { id: number; ok?: unknown; error?: Failure };
type Event = { event: string; watch?: number; error?: Failure };
/** An `op` of `docs/json-lines.md`, or a `call` of `crates/api/src/embedded`, with its fields. */
export type Request = ({ op: string } | { call: string }) & Record<string, unknown>;
/** Reads or edits through the view or transaction that a closure has borrowed. */
export type Loan = <T>(call: string, fields?: object) => T;

/** The calls that return no promise, and must show every earlier transaction. */
const READS: readonly string[] = ["read", "rehearse", "ticket"];

/** The closure that is running now. A device is locked meanwhile, so a call on it would hang for ever. */
let running: object | undefined;

/** Runs a closure whose edits are only noted. It may no more call a device than one that Rust runs, since that would not be in its group. */
export function whileLocked<T>(closure: () => T): T {
  checkUnlocked();
  running = closure;
  try {
    return closure();
  } finally {
    running = undefined;
  }
}

/** An app's function, as Rust calls it. */
export class Closure<T> {
  value!: T;
  hasRun = false;
  #failure?: { thrown: unknown };

  /** With `isForRust`, the function's result goes to Rust. Otherwise it is kept in `value`. */
  constructor(
    private readonly body: (loan: Loan, given: any) => T,
    private readonly isForRust = false,
  ) {}

  run(given: string): string | undefined {
    const loan: Loan = (call, fields) => {
      if (running !== this) throw new SeamlineError("misuse", "a view or a transaction works only inside its closure");
      return result(JSON.parse(loader.borrowed(encode({ call, ...fields }))));
    };
    running = this;
    this.hasRun = true;
    try {
      this.value = this.body(loan, JSON.parse(given));
      checkNotAsync(this.value);
      return this.isForRust ? toJson(this.value) : "";
    } catch (thrown) {
      this.#failure ??= { thrown };
      return undefined;
    } finally {
      running = undefined;
    }
  }

  /** Throws what the function did, if it ever has. */
  rethrow(): void {
    if (this.#failure) throw this.#failure.thrown;
  }
}

export class Native {
  readonly #raw = new loader.RawDevice(() => this.#turn());
  readonly #waiting = new Map<number, (answer: Answer) => void>();
  readonly #underWay = new Set<Promise<unknown>>();
  readonly #closures = new Map<number, Closure<unknown>>();
  /** The transactions that wait for their turn, behind a call that is asking a server. */
  readonly #queued = new Set<number>();
  readonly #run: Closures = (id, given) => {
    this.#queued.delete(id);
    return this.#closures.get(id)?.run(given);
  };
  /** What an earlier run has settled, until the app first listens. */
  #untold?: Event[] = [];
  /** Each listens to one watch, or with `undefined` to the device's own events. */
  readonly #listeners = new Map<Stream<any>, number | undefined>();
  #lastId = 0;
  #closing?: Promise<void>;
  #place?: Place;

  get isClosed(): boolean {
    return this.#closing !== undefined;
  }

  /** Makes the one request that names a directory. */
  async askAt<T>(directory: string, request: Request): Promise<T> {
    if (!loader.enter) return this.ask({ ...request, directory });
    this.#place = await loader.enter(directory, request);
    return this.#place.ask((request) => this.ask<T>(request));
  }

  /** Resolves once a request that reads would not block. */
  async noneQueued(): Promise<void> {
    while (this.#queued.size > 0) await new Promise((wake) => setTimeout(wake, 1));
  }

  /** For a request that another will name. */
  newId(): number {
    return ++this.#lastId;
  }

  /** Makes a request that takes no waiting. */
  now<T>(request: Request, closure?: Closure<unknown>): T {
    if ("call" in request && READS.includes(request.call as string)) this.#blockUntilNoneIsQueued();
    const id = ++this.#lastId;
    try {
      const answer = this.#start(id, request, closure);
      closure?.rethrow();
      return result(answer!);
    } finally {
      this.#closures.delete(id);
    }
  }

  /** Makes a request. It has begun, and done all that takes no waiting, by the time that this returns. */
  async ask<T>(request: Request, closure?: Closure<unknown>, id = ++this.#lastId): Promise<T> {
    let answer = this.#start(id, request, closure);
    if (!answer || this.#place) {
      if (!answer && request.call === "transact" && !closure?.hasRun) this.#queued.add(id);
      let answered = new Promise<Answer>((resolve) => (answer ? resolve(answer) : this.#waiting.set(id, resolve)));
      if (this.#place) answered = answered.then((given) => this.#place!.stillThere().then(() => given, (error: Failure) => ({ id, error })));
      this.#underWay.add(answered);
      answer = await answered;
      this.#underWay.delete(answered);
    }
    this.#closures.delete(id);
    // A failure is held back until the groups that the closure saw are saved. If they never are, that is the error.
    if (answer.error?.code !== "failed") closure?.rethrow();
    return result(answer);
  }

  /** Makes a live query or an index, whose closure lasts until the handle is dropped. */
  makeHandle(request: Request, closure?: Closure<unknown>): number {
    const handle = this.now<number>(request);
    if (closure) this.#closures.set(handle, closure);
    return handle;
  }

  dropHandle(handle: number): void {
    if (!this.isClosed) this.now({ call: "drop", handle });
    this.#closures.delete(handle);
  }

  /** The device's own events from now on. */
  listen<T>(): Stream<T> {
    const stream: Stream<T> = new Stream(() => this.#listeners.delete(stream));
    this.#listeners.set(stream, undefined);
    if (this.isClosed) stream.end();
    return stream;
  }

  /** The same for the app. Its first stream begins with the `settled_earlier` events, which come before it can listen. */
  listenAsApp<T>(): Stream<T> {
    const stream = this.listen<T>();
    for (const event of this.#untold ?? []) stream.push(event as T);
    this.#untold = undefined;
    return stream;
  }

  /** The events of a watching request. */
  follow<T>(request: Request): Stream<T> {
    const watch = ++this.#lastId;
    const stream: Stream<T> = new Stream(() => {
      this.#listeners.delete(stream);
      // The watch may have failed, or the device closed.
      this.ask({ op: "unwatch", watch }).catch(() => {});
    });
    this.#listeners.set(stream, watch);
    this.ask(request, undefined, watch).catch((error) => stream.end(this.isClosed ? undefined : error));
    return stream;
  }

  close(): Promise<void> {
    checkUnlocked();
    return (this.#closing ??= this.#close());
  }

  async #close(): Promise<void> {
    // A device that never opened has nothing to close.
    await this.ask({ call: "close" }).catch(() => {});
    // Closing ends every wait. Each still gets its true answer, since a sale may have been saved just now.
    await Promise.all(this.#underWay);
    this.#raw.free();
    this.#place?.leave();
    for (const stream of this.#listeners.keys()) stream.end();
  }

  #start(id: number, request: Request, closure?: Closure<unknown>): Answer | undefined {
    checkUnlocked();
    if (this.isClosed) throw new SeamlineError("closed", "the device is closed: open it again");
    const line = encode(request);
    if (closure) this.#closures.set(id, closure);
    const answer = this.#raw.start(id, line, this.#run);
    return answer === null ? undefined : JSON.parse(answer);
  }

  /** The questions of all earlier calls together take little more than a second. */
  #blockUntilNoneIsQueued(): void {
    checkUnlocked();
    while (this.#queued.size > 0) {
      loader.pause();
      this.#turn();
    }
  }

  #turn(): void {
    for (const line of this.#raw.turn(this.#run)) {
      const message: Answer | Event = JSON.parse(line);
      if ("event" in message) {
        this.#announce(message);
      } else {
        this.#waiting.get(message.id)?.(message);
        this.#waiting.delete(message.id);
        this.#queued.delete(message.id);
      }
    }
  }

  #announce(event: Event): void {
    if (event.event === "settled_earlier") this.#untold?.push(event);
    for (const [stream, watch] of this.#listeners) {
      if (watch !== event.watch) continue;
      if (event.event !== "watch_failed") stream.push(event);
      else stream.end(this.isClosed ? undefined : new SeamlineError(event.error!.code, event.error!.message));
    }
  }
}

/** An object's built-in class, whichever realm made it. */
export function classOf(value: unknown): string {
  return typeof value === "object" ? Object.prototype.toString.call(value).slice("[object ".length, -1) : "";
}

/** Fails if a closure has returned a generator, or a promise of any realm or library, since its later edits would be missing. */
export function checkNotAsync(value: any): void {
  if (["Generator", "AsyncGenerator"].includes(classOf(value))) throw new SeamlineError("misuse", "a closure cannot yield: none of it would run");
  if (typeof value?.then !== "function") return;
  // The rest of it will fail, and that is not news.
  value.then(undefined, () => {});
  throw new SeamlineError("misuse", "a closure cannot be async: wait for what it needs before calling the device");
}

/** Passes on what a transaction's closure has returned, unless that may be edits that it has yet to make. */
export function notLazy<T>(value: T): T {
  if (typeof value !== "function" && Object.prototype.toString.call(value) !== "[object Iterator Helper]") return value;
  throw new SeamlineError("misuse", "a transaction's closure cannot return a function or a lazy iterator: its edits would be missing");
}

/** The longest wait that a request or a timer can have: 24 days. */
export const WAIT_MAX_MS = 2 ** 31 - 1;

/** JSON would make `{}` of each. */
const EMPTIED = ["Map", "Set", "Promise"];
const HALF_A_PAIR = /\p{Surrogate}/u;

/** Refuses what JSON would drop or change. It makes `null` of NaN, which in a request means the default: for a count, 1. */
export function toJson(whole: unknown): string {
  return JSON.stringify(whole, function (this: Record<string, unknown>, field, encoded) {
    // A date whose number is NaN has made itself `null` by now.
    const given = this[field];
    const value = classOf(given) === "Date" ? Number(given) : classOf(encoded) === "Number" ? Number(encoded) : encoded;
    const fault = HALF_A_PAIR.test(field) ? faultOf(field) : faultOf(value);
    if (fault === undefined) return encoded;
    throw new SeamlineError("bad_request", `${field || "the value"} ${fault}`);
  });
}

function faultOf(value: unknown): string | undefined {
  if (typeof value === "number" && !Number.isFinite(value)) return `is ${value}: give a finite number`;
  if (typeof value === "string" && HALF_A_PAIR.test(value)) return "has half of a surrogate pair: cut text only between characters";
  if (typeof value === "function" || typeof value === "symbol") return `is a ${typeof value}, which this call cannot take: leave it out`;
  return EMPTIED.includes(classOf(value)) ? `is a ${classOf(value)}, which JSON would save as {}: give a plain object or an array` : undefined;
}

function encode(request: Record<string, unknown>): string {
  const endless = ["timeout_ms", "wait_ms"].filter((field) => request[field] === Infinity);
  return toJson({ ...request, ...Object.fromEntries(endless.map((field) => [field, WAIT_MAX_MS])) });
}

export function checkUnlocked(): void {
  if (running) {
    throw new SeamlineError("misuse", "the device is locked while a closure runs: use what the closure is given");
  }
}

function result<T>({ ok, error }: Answer): T {
  if (error) throw new SeamlineError(error.code, error.message, error.state);
  return ok as T;
}
