/** Tills that are out of contact can each refund or transfer one ticket. The books keep both, and this finds them once the tills have synced. */

import type { Line, News, Till } from "seamline/browser";
import { each } from "../places.js";
import type { Clash } from "../screens.js";
import type { Handheld } from "./handheld.js";

/** A sale's payments should come to what its valid tickets are worth. */
const OVERPAID = `SELECT sale, worth - (SELECT sum(amount - tip) FROM payments WHERE payments.sale = orders.sale) AS overpaid FROM orders
  WHERE sale IN (SELECT sale FROM payments WHERE kind = 'refund' GROUP BY sale HAVING count(DISTINCT key) > 1) AND overpaid > 0`;

export class Clashes {
  #refunds: Clash[] = [];
  /** By sale. */
  readonly #transfers = new Map<string, Clash[]>();

  constructor(
    private readonly handheld: Handheld,
    private readonly till: Till,
  ) {}

  get all(): Clash[] {
    return [...this.#refunds, ...[...this.#transfers.values()].flat()];
  }

  /** The books' tables must have been declared. */
  async followRefunds(): Promise<void> {
    for await (const rows of await this.handheld.device.liveSql<{ sale: string; overpaid: number }>(OVERPAID)) {
      this.#refunds = rows.map(({ sale, overpaid }) => ({ id: `${sale}/${overpaid}`, kind: "refund", sale, overpaid }));
      this.handheld.onChange();
    }
  }

  async hear({ added = [], lost = [] }: News): Promise<void> {
    for (const sale of new Set(added.map(([sale]) => sale).filter((sale) => !lost.includes(sale)))) {
      const { lines } = await this.till.order(sale);
      const overruled = lines.filter((line) => lines.some((other) => overrules(other, line)));
      this.#transfers.set(sale, overruled.map(({ line, holder }) => ({ id: `${sale}/${line}`, kind: "transfer", sale, holder: holder?.name })));
    }
  }
}

/** Of two transfers of one ticket, that with the lesser id has it. */
function overrules(one: Line, other: Line): boolean {
  const areRivals = one.holder !== undefined && other.holder !== undefined && one.replaces === other.replaces;
  return areRivals && one.line < other.line && each(one.places).some((place) => each(other.places).includes(place));
}
