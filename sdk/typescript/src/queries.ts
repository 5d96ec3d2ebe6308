/** Live queries and indexes. Each lasts until it or its device is closed. */

import type { Closure, Native, Request } from "./native.js";
import { type Json, type RawRow, type Row, rowsOf } from "./rows.js";

/** How a live query's rows differ from its last delivery. */
export interface Changes<T = Json> {
  /** Whether these are all its rows, to be taken in place of what came before. */
  reset: boolean;
  /** The rows that changed, removed ones included, in order of scope and key. */
  rows: Row<T>[];
}

/** Something that the device keeps for the app. */
export class Handle implements Disposable {
  readonly #native: Native;
  readonly #handle: number;
  readonly #closure: Closure<unknown> | undefined;
  #isClosed = false;

  /** @internal */
  constructor(native: Native, request: Request, closure?: Closure<unknown>) {
    this.#native = native;
    this.#handle = native.makeHandle(request, closure);
    this.#closure = closure;
  }

  /** Ends it. Its shapes stay watched. */
  close(): void {
    this.#native.dropHandle(this.#handle);
    this.#isClosed = true;
  }

  [Symbol.dispose](): void {
    this.close();
  }

  /** @internal */
  protected get isClosed(): boolean {
    return this.#isClosed || this.#native.isClosed;
  }

  /** @internal */
  protected async use<T>(fields: object): Promise<T> {
    const found = await this.#native.ask<T>({ call: "use", handle: this.#handle, ...fields });
    // Once an index's function has failed a row is missing, so no answer can be trusted.
    this.#closure?.rethrow();
    return found;
  }
}

/** For `for await`: first all the rows, then those that change, and never half a group. A slow reader gets fewer, larger changes. */
export class LiveQuery<T = Json> extends Handle implements AsyncIterableIterator<Changes<T>> {
  async next(): Promise<IteratorResult<Changes<T>, undefined>> {
    try {
      const changes = await this.use<{ reset: boolean; rows: RawRow[] } | null>({});
      if (changes) return { done: false, value: { reset: changes.reset, rows: rowsOf(changes.rows) } };
    } catch (error) {
      if (!this.isClosed) throw error;
    }
    return { done: true, value: undefined };
  }

  async return(): Promise<IteratorResult<Changes<T>, undefined>> {
    this.close();
    return { done: true, value: undefined };
  }

  [Symbol.asyncIterator](): this {
    return this;
  }
}

/** Finds rows by the keys that an app's function gives them. A lookup agrees with the view, and needs no network. */
export class Index<T = Json> extends Handle {
  /** The rows that have an index key, in order of their own keys. */
  async find(key: string): Promise<Row<T>[]> {
    return rowsOf(await this.use({ key }));
  }

  /** The rows that have an index key with a prefix, in order of those. */
  async findPrefix(prefix: string): Promise<Row<T>[]> {
    return rowsOf(await this.use({ prefix }));
  }
}
