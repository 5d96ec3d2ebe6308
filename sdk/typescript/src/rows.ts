/** Rows, and the types of their values. A register holds JSON as UTF-8 text, which any other SDK can read. */

import { fromHex, toUtf8 } from "./bytes.js";

export type Json = null | boolean | number | string | readonly Json[] | { readonly [field: string]: Json | undefined };

/**
 * An app says what its registers hold by their keys, as in ``{ [key: `locker/${string}`]: Locker }``.
 * That is checked by the compiler, not at run time: another device's app may have written anything.
 */
export type AnyRows = Record<string, Json>;

export type Key<Rows> = keyof Rows & string;
/** What the registers under a prefix hold. */
export type Under<Rows, Prefix extends string> = `${Prefix}${string}` extends keyof Rows ? Rows[`${Prefix}${string}`] : Json;

type RawValue = string | { hex: string };
export interface RawRow {
  scope: string;
  key: string;
  version: string;
  value?: RawValue;
  others?: RawValue[];
  hidden?: number;
  member?: string;
  count?: number;
  gone?: true;
}

/** One row and where it lives. */
export class Row<T = Json> {
  readonly scope: string;
  readonly key: string;
  /** If the row says that the set under `key` has a member, that member. */
  readonly member: string | undefined;
  /** How many concurrent writes `others` lacks, if the key has too many to be shown. Nearly always 0. */
  readonly hidden: number;
  /** As a counter, its sum. */
  readonly count: number;
  /** Whether nothing is left of it. Only a live query reports such rows. */
  readonly gone: boolean;
  readonly #raw: RawRow;

  /** @internal */
  constructor(raw: RawRow) {
    this.scope = raw.scope;
    this.key = raw.key;
    this.member = raw.member;
    this.hidden = raw.hidden ?? 0;
    this.count = raw.count ?? 0;
    this.gone = raw.gone ?? false;
    this.#raw = raw;
  }

  /** As a register, its value. It throws a `SyntaxError` if that is not JSON: use `bytes` for such rows. */
  get value(): T | undefined {
    return this.#raw.value === undefined ? undefined : parse(this.#raw.value);
  }

  /** The concurrent writes that lost. */
  get others(): T[] {
    return (this.#raw.others ?? []).map(parse);
  }

  /** As a register, its value as it is stored. */
  get bytes(): Uint8Array | undefined {
    return this.#raw.value === undefined ? undefined : toBytes(this.#raw.value);
  }

  /** @internal */
  get raw(): RawRow {
    return this.#raw;
  }

  /** @internal */
  get seen(): object {
    return { scope: this.scope, key: this.key, version: this.#raw.version };
  }
}

/** @internal */
export function rowsOf<T>(raw: RawRow[]): Row<T>[] {
  return raw.map((row) => new Row(row));
}

function toBytes(value: RawValue): Uint8Array {
  return typeof value === "string" ? toUtf8(value) : fromHex(value.hex);
}

function parse(value: RawValue): any {
  return JSON.parse(typeof value === "string" ? value : new TextDecoder("utf-8", { ignoreBOM: true }).decode(toBytes(value)));
}
