/** A page's way to whichever worker owns a device, through every change of owner. See `protocol.ts`. */

import { SeamlineError } from "../errors.js";
import { type Call, type Kept, type Port, SILENCE_MAX_MS, type Task, type ToPage, type ToWorker, endOf, hold, names, spin, unpackError } from "./protocol.js";

const PINGS_MAX = 10;
const FINISH_MAX_MS = 3000;
const RESTART_DELAY_MAX_MS = 5000;
/** How long a page that is leaving waits for its worker to close the device. */
const LEAVING_MS = 150;

export interface Answer {
  value?: unknown;
  kept?: Kept;
}

/** One run of the device, as this page reaches it. */
export class Run {
  isOver = false;
  /** What to do before its page closes. */
  readonly closers = new Set<() => void>();
  readonly #waiting = new Map<number, { resolve(answer: Answer): void; reject(error: Error): void }>();
  #unansweredPings = 0;
  readonly #pinger: ReturnType<typeof setInterval> | undefined;

  constructor(
    readonly id: string,
    readonly fields: Record<string, unknown>,
    private readonly port: Port,
    readonly isOfAnotherTab: boolean,
  ) {
    if (isOfAnotherTab) this.#pinger = setInterval(() => this.#ping(), SILENCE_MAX_MS / PINGS_MAX);
  }

  ask(id: number, keepAs: number, call: Call): Promise<Answer> {
    return new Promise((resolve, reject) => {
      if (this.isOver) throw cutOff("has restarted");
      const expires_ms = this.isOfAnotherTab ? Date.now() + SILENCE_MAX_MS / 2 : undefined;
      this.post({ type: "call", run: this.id, id, keepAs, expires_ms, ...call });
      this.#waiting.set(id, { resolve, reject });
    });
  }

  post(message: ToWorker): void {
    if (!this.isOver) this.port.postMessage(message);
  }

  receive(message: ToPage): void {
    this.#unansweredPings = 0;
    if (message.type !== "answer") return;
    const waiter = this.#waiting.get(message.id);
    this.#waiting.delete(message.id);
    if (message.failure) waiter?.reject(unpackError(message.failure));
    else waiter?.resolve(message);
  }

  /** Gives another tab's worker a moment to answer. This tab's own answers every call as it stops. */
  async finish(): Promise<void> {
    for (const close of this.closers) close();
    const deadline = performance.now() + FINISH_MAX_MS;
    while (this.isOfAnotherTab && this.#waiting.size > 0 && performance.now() < deadline) await new Promise((wake) => setTimeout(wake, 10));
  }

  end(why: string): void {
    this.isOver = true;
    clearInterval(this.#pinger);
    this.#giveUp(why);
  }

  /** Silence is counted in pings, so that this page's own sleep is not taken for the owner's. */
  #ping(): void {
    if (this.#waiting.size === 0) return;
    if (++this.#unansweredPings > PINGS_MAX) this.#giveUp("is open in a tab that is frozen (show that tab, or close it)");
    else this.post({ type: "ping" });
  }

  #giveUp(why: string): void {
    for (const { reject } of this.#waiting.values()) reject(cutOff(why));
    this.#waiting.clear();
    this.#unansweredPings = 0;
  }
}

export class Connection {
  /** Why there will be no further run. */
  #end: Error | undefined;
  #closing: Promise<void> | undefined;
  #run: Run | undefined;
  readonly #waiting = new Set<{ resolve(run: Run): void; reject(error: Error): void }>();
  /** The device that its first run was of. */
  #deviceId: unknown;
  #worker!: OwnWorker;
  /** Resolves once that worker is gone. */
  #workerEnded: Promise<unknown> = Promise.resolve();
  #isOpeningFiles = false;
  #crashes = 0;
  readonly #page = crypto.randomUUID();
  readonly #tabs: BroadcastChannel;
  readonly #channel = new BroadcastChannel(names.pageChannel(this.#page));
  readonly #over = new AbortController();
  #lastId = 0;

  constructor(
    private readonly name: string,
    private options: object | undefined,
    private readonly makeWorker: () => Worker,
    private readonly onRun: (run: Run) => void,
  ) {
    const { signal } = this.#over;
    this.#tabs = new BroadcastChannel(names.deviceChannel(name));
    this.#channel.onmessage = ({ data }) => this.#receive(data, this.#channel);
    void hold(names.lifeLock(this.#page)).then((release) => {
      if (signal.aborted) return release();
      signal.addEventListener("abort", () => release());
      const hello = (): void => this.#tabs.postMessage({ type: "hello", page: this.#page } satisfies ToWorker);
      this.#tabs.onmessage = ({ data }: MessageEvent<ToPage>) => data.type === "opened" && hello();
      hello();
    });
    addEventListener("pagehide", () => this.#leave(), { signal });
    this.#startWorker();
  }

  get isClosed(): boolean {
    return this.#closing !== undefined;
  }

  newId(): number {
    return ++this.#lastId;
  }

  /** Gives some work the run, at once if there is one. Work that has to wait for one keeps its order, and its wait has an end. */
  withRun<T>(work: (run: Run) => Promise<T>): Promise<T> {
    if (this.#end) return Promise.reject(this.#end);
    if (this.#run) return work(this.#run);
    return new Promise((resolve, reject) => {
      const timer = setInterval(() => {
        // A first opening may be loading the module over a thin link, or enrolling.
        if (this.#isOpeningFiles && this.#deviceId === undefined) return;
        waiter.reject(new SeamlineError("unavailable", "no tab has got the device open, so nothing was done: try again, and show or close any tab that may be frozen"));
      }, SILENCE_MAX_MS);
      const leave = (): void => {
        clearInterval(timer);
        this.#waiting.delete(waiter);
      };
      const waiter = { resolve: (run: Run) => (leave(), resolve(work(run))), reject: (error: Error) => (leave(), reject(error)) };
      this.#waiting.add(waiter);
    });
  }

  /** Lets the calls that are under way finish, and then ends this tab's worker. */
  close(): Promise<void> {
    this.#fail(new SeamlineError("closed", "the device is closed: open it again"));
    return (this.#closing ??= (async () => {
      await this.#run?.finish();
      this.#worker.stop();
      await this.#workerEnded;
      this.#run?.end("was closed");
      this.#over.abort();
      this.#tabs.close();
      this.#channel.close();
    })());
  }

  /**
   * This is the run's last chance to hand back its rights. Nothing that the worker says can be heard before this returns.
   * A page that the browser has kept may come back.
   */
  #leave(): void {
    // Firefox 153 crashes the tab if it ends a worker that has a WebSocket and is using a file.
    if (navigator.userAgent.includes("Firefox/")) return this.#worker.stop(true);
    this.#worker.stop();
    if (this.#run && !this.#run.isOfAnotherTab) spin(LEAVING_MS);
    // It may still be waiting for a receipt, and a page that is kept would be frozen with the device's lock.
    this.#worker.kill();
  }

  #fail(error: Error): void {
    this.#end ??= error;
    for (const { reject } of this.#waiting) reject(error);
  }

  #startWorker(): void {
    let hasOpened = false;
    this.#isOpeningFiles = false;
    this.#worker = startWorker(this.makeWorker, { task: "open", name: this.name, options: this.options, page: this.#page }, (message, port) => {
      hasOpened ||= message.type === "ready";
      this.#isOpeningFiles ||= message.type === "opening";
      this.#receive(message, port);
    });
    const restart = (delay_ms: number): void => void setTimeout(() => this.#end ?? this.#startWorker(), delay_ms);
    this.#workerEnded = this.#worker.ended.then(
      () => restart(0),
      (error: Error) => {
        // It is refused for good if the device has been deleted.
        if (this.#deviceId === undefined || (error as SeamlineError).code === "rejected") return this.#fail(error);
        console.error(error);
        // What kept it from opening may pass, so only the calls that are waiting now get this answer.
        if (!hasOpened) for (const { reject } of this.#waiting) reject(error);
        restart(Math.min(10 * 2 ** this.#crashes++, RESTART_DELAY_MAX_MS));
      },
    );
  }

  #receive(message: ToPage, port: Port): void {
    if (message.type !== "ready") return this.#run?.receive(message);
    if (message.run === this.#run?.id || this.#end) return;
    this.#run?.end("has restarted");
    if (message.fields["id"] !== (this.#deviceId ??= message.fields["id"])) {
      this.#fail(new SeamlineError("closed", `${this.name} was deleted or moved, and is now another device: open it again`));
      return void this.close();
    }
    const run = (this.#run = new Run(message.run, message.fields, port, port === this.#channel));
    // A token is for the first opening.
    this.options = undefined;
    const onEnd = (): void => {
      run.end("has restarted");
      if (this.#run === run) this.#run = undefined;
    };
    // This tab's own worker has sent its last answers by the time that it is known to have ended.
    if (port === this.#channel) endOf(run.id, this.#over.signal).then(onEnd, () => {});
    else void this.#workerEnded.then(onEnd);
    for (const { resolve } of this.#waiting) resolve(run);
    this.onRun(run);
  }
}

interface OwnWorker {
  /** How its task went. By then it is gone. */
  ended: Promise<unknown>;
  /** Asks it to close the device, and then to end. */
  stop(keepsStill?: boolean): void;
  kill(): void;
}

/** Has a new worker do a task. */
export function startWorker(
  makeWorker: () => Worker,
  start: { task: Task; name: string; options: object | undefined; page?: string },
  receive: (message: ToPage, port: Port) => void = () => {},
): OwnWorker {
  let kill = (): void => {};
  let stop: (keepsStill: boolean) => void = () => {};
  const ended = new Promise((resolve, reject) => {
    const worker = makeWorker();
    const end = (error?: Error, value?: unknown): void => {
      worker.terminate();
      if (error) reject(error);
      else resolve(value);
    };
    stop = kill = () => end();
    worker.onerror = (event) => end(new SeamlineError("failed", `the device's worker did not start: ${event.message ?? "its script could not be loaded"}`));
    worker.addEventListener("message", ({ data }: MessageEvent<ToPage>) => {
      if (data?.type === "started") {
        worker.onerror = null;
        stop = (keepsStill) => worker.postMessage({ type: "stop", keepsStill } satisfies ToWorker);
        worker.postMessage({ type: "start", ...start } satisfies ToWorker);
      } else if (data?.type === "ended") end(data.failure && unpackError(data.failure), data.value);
      else if (data?.type === "crashed") end(new SeamlineError("failed", `the device's worker has ended: ${data.reason}`));
      else if (data?.type) receive(data, worker);
    });
  });
  return { ended, stop: (keepsStill = false) => stop(keepsStill), kill: () => kill() };
}

function cutOff(why: string): SeamlineError {
  return new SeamlineError("unavailable", `the device ${why}, so this call may or may not have been saved: repeat a sale under its name to find out`, "in_doubt");
}
