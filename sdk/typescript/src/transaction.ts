/** What a closure is given. Each works only inside that closure. */

import { SeamlineError } from "./errors.js";
import { type Loan, checkNotAsync, notLazy, toJson, whileLocked } from "./native.js";
import { toHex, toUtf8 } from "./bytes.js";
import { type AnyRows, type Key, type RawRow, Row, type Under, rowsOf } from "./rows.js";

/** One state of all that the device holds. A read outside the held shapes throws `not_held`, so `undefined` means absent. */
export class View<Rows = AnyRows> {
  /** @internal */
  protected readonly loan: Loan;

  /** @internal */
  constructor(loan: Loan) {
    this.loan = loan;
  }

  /** Whether a key, or every key with that prefix, can be read. */
  holds(scope: string, key: string): boolean {
    return this.loan("holds", { scope, key });
  }

  /** A register's value. `row` has its concurrent writes too. */
  get<K extends Key<Rows>>(scope: string, key: K): Rows[K] | undefined {
    const raw = this.loan<RawRow | null>("get", { scope, key });
    return raw ? new Row<Rows[K]>(raw).value : undefined;
  }

  /** A counter's sum, which starts at 0. */
  count(scope: string, key: string): number {
    return this.loan("count", { scope, key });
  }

  /** Whether a set has a member. */
  contains(scope: string, key: string, member: string): boolean {
    return this.loan("contains", { scope, key, member });
  }

  /** A set's members, in order. */
  members(scope: string, key: string): string[] {
    return this.loan("members", { scope, key });
  }

  /** All that there is under a key. */
  row<K extends string>(scope: string, key: K): Row<K extends keyof Rows ? Rows[K] : unknown> | undefined {
    const raw = this.loan<RawRow | null>("entry", { scope, key });
    return raw ? new Row(raw) : undefined;
  }

  /** The rows whose keys have a prefix, in key order. */
  scan<P extends string>(scope: string, prefix: P, page: { after?: string; limit?: number } = {}): Row<Under<Rows, P>>[] {
    return rowsOf(this.loan("scan", { ...page, scope, prefix }));
  }

  /** Whether an earlier transaction left this memo. */
  hasMemo(name: string): boolean {
    return this.loan("has_memo", { name });
  }
}

/** Edits that need no reading, and so can be saved to be made later. */
export class Edits<Rows = AnyRows> {
  readonly #edit: (edit: object) => void;

  /** @internal */
  constructor(edit: (edit: object) => void) {
    this.#edit = edit;
  }

  /** Writes a register, as JSON. Of writes that did not see each other, the later by their devices' clocks wins. */
  put<K extends Key<Rows>>(scope: string, key: K, value: Rows[K]): void {
    this.#edit({ scope, set: key, value: toJson(value) });
  }

  /** Writes a register in which, of writes that did not see each other, the greatest as JSON text wins. */
  putGreatest<K extends Key<Rows>>(scope: string, key: K, value: Rows[K]): void {
    this.#edit({ scope, set: key, value: toJson(value), greatest: true });
  }

  /** Removes a register. A concurrent write survives. */
  remove(scope: string, key: string): void {
    this.#edit({ scope, remove: key });
  }

  /** Adds to a counter. */
  add(scope: string, key: string, amount: number): void {
    this.#edit({ scope, add: key, amount });
  }

  /** Puts a member in a set. */
  insertMember(scope: string, key: string, member: string): void {
    this.#edit({ scope, insert: key, member });
  }

  /** Takes a member out of a set. If another device inserts it concurrently, it stays. */
  removeMember(scope: string, key: string, member: string): void {
    this.#edit({ scope, discard: key, member });
  }
}

/** Edits that every replica will show all at once. Its reads include them. */
export class Transaction<Rows = AnyRows> extends View<Rows> {
  readonly #edits = new Edits<Rows>((edit) => this.loan("edit", { edit }));
  readonly put: Edits<Rows>["put"] = this.#edits.put.bind(this.#edits);
  readonly putGreatest: Edits<Rows>["putGreatest"] = this.#edits.putGreatest.bind(this.#edits);
  readonly remove: Edits["remove"] = this.#edits.remove.bind(this.#edits);
  readonly add: Edits["add"] = this.#edits.add.bind(this.#edits);
  readonly insertMember: Edits["insertMember"] = this.#edits.insertMember.bind(this.#edits);
  readonly removeMember: Edits["removeMember"] = this.#edits.removeMember.bind(this.#edits);

  /** The name that the group will have, which makes a good id for what it creates. */
  get group(): string {
    return this.loan("dot");
  }

  /** Writes a register that does not hold JSON. */
  putBytes(scope: string, key: string, value: Uint8Array): void {
    this.loan("put_bytes", { scope, key, hex: toHex(value) });
  }

  /** Writes a register in place of just what was seen, perhaps by a detached read. */
  putOver<T>(seen: Row<T>, value: NoInfer<T> | Uint8Array): void {
    const bytes = value instanceof Uint8Array ? value : toUtf8(toJson(value));
    this.loan("put_over", { seen: seen.seen, hex: toHex(bytes) });
  }

  /** Removes just what was seen, perhaps by a detached read. */
  removeSeen(seen: Row<unknown>): void {
    this.loan("remove_seen", { seen: seen.seen });
  }

  /** Puts the units of a spend's `token` back on sale: once, however often and wherever this is called. */
  refund(token: string): void {
    this.loan("refund", { token });
  }

  /** Leaves a memo on this device alone, saved with the group or not at all. */
  memo(name: string): void {
    this.loan("memo", { name });
  }
}

/** The edits that a closure makes, as a request has them. */
export function editsOf<Rows>(body: (edits: Edits<Rows>) => void): object[] {
  const edits: object[] = [];
  let isOver = false;
  const collect = (edit: object) => {
    if (isOver) throw new SeamlineError("misuse", "edits can be made only inside their closure");
    edits.push(edit);
  };
  const value: unknown = whileLocked(() => body(new Edits(collect)));
  isOver = true;
  checkNotAsync(notLazy(value));
  return edits;
}
