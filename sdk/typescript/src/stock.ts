import type { Native } from "./native.js";
import type { ItemReport, Need, Once, Supply, Timeout } from "./types.js";

/** Items, and where their units are. Every call needs a server, and only an operator may make changes. */
export class Stock {
  readonly #native: Native;

  /** @internal */
  constructor(native: Native) {
    this.#native = native;
  }

  /** Creates all the items or none. Creating the same again does nothing. */
  async create(scope: string, items: readonly Supply[], options?: Timeout): Promise<void> {
    await this.#native.ask({ ...options, op: "create_items", scope, items });
  }

  /** Adds units to items. */
  async add(scope: string, items: readonly Supply[], options?: Once & Timeout): Promise<void> {
    await this.#native.ask({ ...options, op: "add_stock", scope, items });
  }

  /** Takes free units off sale. Adding a withdrawn seat puts it back. */
  async withdraw(units: Need, options?: Once & Timeout): Promise<void> {
    await this.#native.ask({ ...options, ...units, op: "withdraw" });
  }

  /** Puts units that a restore froze back on sale. */
  async release(units: Need, options?: Once & Timeout): Promise<void> {
    await this.#native.ask({ ...options, ...units, op: "release" });
  }

  /** Where an item's units are. It throws `not_found` if there is no such item. A `partial` one names silent scopes instead of failing. */
  async item(scope: string, item: string, options?: Timeout & { partial?: boolean }): Promise<ItemReport> {
    return (await this.#native.ask<{ items: [ItemReport] }>({ ...options, op: "stock", scope, item })).items[0];
  }

  /** The same for all of a scope's items, or with `touched` for those that are not wholly free. */
  async report(scope: string, options?: Timeout & { touched?: boolean; partial?: boolean }): Promise<ItemReport[]> {
    return (await this.#native.ask<{ items: ItemReport[] }>({ ...options, op: "stock", scope })).items;
  }
}
