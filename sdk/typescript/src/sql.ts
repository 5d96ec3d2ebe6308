/** SQL over watched rows. See `docs/sql.md`. */

import { SeamlineError } from "./errors.js";
import type { Native, Request } from "./native.js";
import { Handle } from "./queries.js";
import type { Json } from "./rows.js";
import type { Timeout } from "./types.js";

export type ColumnType = "text" | "integer" | "real";

/** One row for each row under a prefix. Besides these columns it has `key`, each row's whole key. */
export interface Table {
  /** By default, the device's home. */
  scope?: string;
  /** A watched shape must cover it. */
  prefix: string;
  /** Each is the JSON field of its name, or is `from` a path such as `address.city`, or `$value`, `$count`, `$set` or `$member`. */
  columns: Readonly<Record<string, ColumnType | { type: ColumnType; from?: string }>>;
  indexes?: readonly (readonly string[])[];
}

/** One row of an answer, by its columns' names. */
export type SqlRow = Record<string, string | number | null>;

/** For each `?`, in order. A boolean becomes 1 or 0, and an array or an object its JSON. */
export type Params = readonly Json[];

/** Either ends the query, and not just the wait. */
export interface SqlOptions extends Timeout {
  signal?: AbortSignal;
}

/** Which part of its home's books a device's tables are of. */
export interface BookTables extends Timeout {
  /** By default, every day. */
  days?: readonly string[];
  /** Leaves out other stalls' orders and payments. It needs `days`. */
  stall?: string;
  /** The books to watch. By default, all that the role may read. */
  books?: readonly ("orders" | "ledger" | "gates")[];
}

/** Which orders to list. All that is given must hold. */
export interface OrdersOptions extends SqlOptions {
  day?: string;
  stall?: string;
  /** The label of a seat that the order has, or had. */
  seat?: string;
  /** How its id begins. */
  id_prefix?: string;
  /** Sold no earlier, by its till's clock. */
  from_ms?: number;
  /** Sold before this. */
  to_ms?: number;
  /** The `next` of the page before. */
  after?: string | null;
  /** By default 50, and no more than 1,000. */
  limit?: number;
}

/** What a list shows of an order. `Till.order` has the rest. */
export interface OrderSummary {
  sale: string;
  state: "confirmed" | "pending" | "declined" | "broken";
  /** Its till's clock. Null if it was declined, or an earlier release sold it. */
  time_ms: number | null;
  /** What its basket took, without any tip. */
  total: number;
  /** What refunding all that is valid would pay back. */
  worth: number;
  currency: string | null;
  customer: Record<string, string>;
  lines: { line: string; item: string; count: number; valid_count: number; seats: string[] }[];
}

export interface OrderPage {
  orders: OrderSummary[];
  /** Null unless there are more. */
  next: string | null;
}

/** @internal */
export interface RawRows {
  columns: string[];
  rows: (string | number | null)[][];
}

/** For `for await`: a query's whole answer, and then each later one that differs. A slow reader skips some. */
export class LiveSql<T = SqlRow> extends Handle implements AsyncIterableIterator<T[]> {
  async next(): Promise<IteratorResult<T[], undefined>> {
    try {
      const answer = await this.use<RawRows | null>({});
      if (answer) return { done: false, value: objectsOf(answer) };
    } catch (error) {
      if (!this.isClosed) throw error;
    }
    return { done: true, value: undefined };
  }

  async return(): Promise<IteratorResult<T[], undefined>> {
    this.close();
    return { done: true, value: undefined };
  }

  [Symbol.asyncIterator](): this {
    return this;
  }
}

/** @internal */
export async function askUnlessAborted<T>(native: Native, request: Request, { signal, ...rest }: SqlOptions = {}): Promise<T> {
  signal?.throwIfAborted();
  const id = native.newId();
  const cancel = () => void native.ask({ op: "cancel_sql", request: id }).catch(() => {});
  signal?.addEventListener("abort", cancel);
  try {
    return await native.ask<T>({ ...rest, ...request }, undefined, id);
  } catch (error) {
    signal?.throwIfAborted();
    throw error;
  } finally {
    signal?.removeEventListener("abort", cancel);
  }
}

/** @internal JSON would make `null` of what is undefined, and text of a date or a decimal. Neither matches a number. */
export function checked(params: Params): Params {
  if (!Array.isArray(params) || params.includes(undefined)) {
    throw new SeamlineError("bad_request", "give the parameters as an array, with a value or null for each");
  }
  if (hasOwnJson(params)) throw new SeamlineError("bad_request", "a parameter cannot be a date, a decimal or the like: give a number or text, as its column has");
  return params;
}

function hasOwnJson(value: unknown): boolean {
  return typeof value === "object" && value !== null && ("toJSON" in value || Object.values(value).some(hasOwnJson));
}

/** @internal */
export function objectsOf<T>({ columns, rows }: RawRows): T[] {
  const blank: SqlRow = Object.fromEntries(columns.map((name) => [name, null]));
  return rows.map((row) => {
    const object = { ...blank };
    for (let index = 0; index < columns.length; index++) {
      const value = row[index]!;
      // Up to SQLite's greatest integer, it may be one that has been rounded.
      if (typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER && Math.abs(value) <= 2 ** 63) {
        throw new SeamlineError("bad_request", `${columns[index]} has a number too large for JavaScript: CAST it AS TEXT`);
      }
      object[columns[index]!] = value;
    }
    return object as T;
  });
}
