import { SeamlineError } from "./errors.js";

const UNREAD_MAX = 10_000;

/**
 * Events for `for await`, gathered from the moment that the stream is made. It ends when the loop is left, or when the
 * stream or its device is closed. None is ever skipped: a reader that falls 10,000 behind gets `unavailable` instead.
 */
export class Stream<T> implements AsyncIterableIterator<T>, Disposable {
  readonly #unread: T[] = [];
  readonly #readers: (() => void)[] = [];
  #isEnded = false;
  #error: unknown;

  /** @internal */
  constructor(private readonly onEnd: () => void) {}

  async next(): Promise<IteratorResult<T, undefined>> {
    while (this.#unread.length === 0 && !this.#isEnded) await new Promise<void>((wake) => this.#readers.push(wake));
    if (this.#unread.length > 0) return { done: false, value: this.#unread.shift()! };
    if (this.#error) throw this.#error;
    return { done: true, value: undefined };
  }

  async return(): Promise<IteratorResult<T, undefined>> {
    this.close();
    return { done: true, value: undefined };
  }

  /** Ends it, and any loop over it. */
  close(): void {
    this.#unread.length = 0;
    this.end();
  }

  [Symbol.dispose](): void {
    this.close();
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  /** @internal */
  push(event: T): void {
    if (this.#unread.length >= UNREAD_MAX) {
      return this.end(new SeamlineError("unavailable", "too many events were left unread: read them sooner, or close the stream"));
    }
    this.#unread.push(event);
    this.#readers.shift()?.();
  }

  /** @internal */
  end(error?: unknown): void {
    if (this.#isEnded) return;
    this.#isEnded = true;
    this.#error = error;
    this.onEnd();
    for (const wake of this.#readers.splice(0)) wake();
  }
}
