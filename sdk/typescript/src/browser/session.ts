/** One page's calls, in the owner's worker. It knows no method by name, so whatever the SDK gains, pages gain. */

import type { Device } from "../device.js";
import { SeamlineError } from "../errors.js";
import { Handle } from "../queries.js";
import { Stream } from "../stream.js";
import { Gate, Till } from "../tickets.js";
import { View } from "../transaction.js";
import { type Call, DEVICE, type Kept, type Port, type Recording, type ToPage, type ToWorker, pack, packError, unpack } from "./protocol.js";

/** An app's own functions, which a page calls as `device.call.NAME(...)`. */
export type Procedures<Rows> = Record<string, (device: Device<Rows>, ...parameters: never[]) => unknown>;

type Members = Record<string, unknown>;
type Method = (...parameters: unknown[]) => unknown;

/** These return no promise in the worker, and would block while a sale asks a server. */
const BLOCKING = ["rehearse", "ticket"];

export class Session<Rows> {
  readonly #kept = new Map<number, object>();
  readonly #aborters = new Map<number, AbortController>();
  /** What a page's device has, and the worker's has not. */
  readonly #extras: Members;
  #isEnded = false;

  constructor(
    private readonly device: Device<Rows>,
    procedures: Procedures<Rows>,
    private readonly run: string,
    private readonly port: Port,
  ) {
    const reads = Object.getOwnPropertyNames(View.prototype).filter((name) => name !== "constructor");
    const read = (name: string, parameters: unknown[]): unknown => device.readAsync((view) => invoke(view, [name], parameters));
    this.#extras = {
      checkToken: (token: string) => device.native.ask({ call: "check_token", token }),
      till: new Till(device),
      openGate: (...parameters: [string]) => Gate.open(device, ...parameters),
      view: Object.fromEntries(reads.map((name) => [name, (...parameters: unknown[]) => read(name, parameters)])),
      call: Object.fromEntries(Object.entries(procedures).map(([name, procedure]) => [name, procedure.bind(procedures, device)])),
    };
  }

  greet(): void {
    this.#post({ type: "ready", run: this.run, fields: fieldsOf(this.device) });
  }

  /** A call has begun by the time that this returns, so calls keep their order. It resolves once that is answered. */
  async receive(message: ToWorker): Promise<void> {
    if (message.type === "ping") return this.#post({ type: "pong" });
    if (!("run" in message) || message.run !== this.run) return;
    if (message.type === "abort") return this.#aborters.get(message.id)?.abort();
    if (message.type === "release") return this.#release(message.target);
    try {
      const value = await this.#call(message);
      // A stream that a close has ended goes on, or fails, in the next run.
      if (!this.#isCutOff(message)) this.#post({ type: "answer", id: message.id, ...this.#keep(message.keepAs, value) });
    } catch (error) {
      const isCutOff = this.#isCutOff(message) || (this.device.native.isClosed && (error as SeamlineError).code === "closed");
      if (!isCutOff) this.#post({ type: "answer", id: message.id, failure: packError(error) });
    }
    this.#aborters.delete(message.id);
  }

  /** Ends all that the page has left open. */
  end(): void {
    this.#isEnded = true;
    for (const aborter of this.#aborters.values()) aborter.abort();
    for (const target of this.#kept.keys()) this.#release(target);
  }

  async #call({ id, target, path, parameters, expires_ms }: ToWorker & { type: "call" }): Promise<unknown> {
    // Its page has given up on it, and may have sold something else instead.
    if (Date.now() > (expires_ms ?? Infinity)) throw new SeamlineError("unavailable", "the tab that has the device open was frozen: try again");
    const object = target !== DEVICE ? this.#kept.get(target) : Object.hasOwn(this.#extras, path[0]!) ? this.#extras : this.device;
    if (!object) throw new SeamlineError("closed", "it is closed");
    const given = unpack(parameters, (tagged) => ("closure" in tagged ? replay(tagged.closure) : this.#signal(id, "isAborted" in tagged && tagged.isAborted)));
    if (BLOCKING.includes(path.at(-1)!)) await this.device.native.noneQueued();
    return invoke(object, path, given as unknown[]);
  }

  #isCutOff({ target }: Call): boolean {
    return this.device.native.isClosed && target !== DEVICE && !(this.#kept.get(target) instanceof Gate);
  }

  #signal(id: number, isAborted: boolean): AbortSignal {
    const aborter = new AbortController();
    this.#aborters.set(id, aborter);
    if (isAborted) aborter.abort();
    return aborter.signal;
  }

  #keep(id: number, value: unknown): { value: unknown } | { kept: Kept } {
    const kind = value instanceof Stream ? "stream" : value instanceof Handle ? "handle" : value instanceof Gate ? "other" : undefined;
    if (!kind) return { value: pack(value) };
    this.#kept.set(id, value as object);
    if (this.#isEnded) this.#release(id);
    return { kept: { kind, fields: fieldsOf(value as object) } };
  }

  #release(target: number): void {
    (this.#kept.get(target) as { close?(): void } | undefined)?.close?.();
    this.#kept.delete(target);
  }

  #post(message: ToPage): void {
    if (!this.#isEnded) this.port.postMessage(message);
  }
}

function invoke(object: object, path: string[], parameters: unknown[]): unknown {
  const holder = path.slice(0, -1).reduce<Members | undefined>((outer, name) => outer?.[name] as Members | undefined, object as Members);
  const method = holder?.[path.at(-1)!];
  if (typeof method !== "function") throw new SeamlineError("misuse", `the worker has no method ${path.join(".")}`);
  return (method as Method).apply(holder, parameters);
}

function replay({ edits, value }: Recording): (transaction: object) => unknown {
  return (transaction) => {
    for (const [name, parameters] of edits) invoke(transaction, [name], unpack(parameters) as unknown[]);
    return unpack(value);
  };
}

function fieldsOf(object: object): Members {
  return Object.fromEntries(Object.entries(object).filter(([, value]) => typeof value !== "object" && typeof value !== "function"));
}
