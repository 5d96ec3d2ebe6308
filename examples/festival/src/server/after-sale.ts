/** What a box office does with a sale once it is made: finds, reprints, transfers, refunds and voids it. */

import { SeamlineError, type Till } from "seamline";
import { each } from "../places.js";
import { DAY } from "../programme.js";
import type { Actions, Handover, Printed, Refunded, Repayment, Sold, TicketName } from "../screens.js";

/** A customer is waiting for this. */
const USED_WAIT_MS = 4000;
const LISTED_MAX = 20;
/** Shorter texts would match ids by chance. */
const ID_PART_MIN = 8;

/** The screen's id for a sale, which begins with its time. */
function idOf(sale: string): string {
  return sale.slice(sale.lastIndexOf("/") + 1);
}

export class AfterSale {
  /** By the screen's id for the request, so that one which is sent again gets the first answer. */
  readonly #repayments = new Map<string, Promise<Refunded>>();

  constructor(
    private readonly till: Till,
    private readonly cashier: string,
    /** The day's sales that this device has heard of, with their seats. */
    private readonly sales: ReadonlyMap<string, string[]>,
    private readonly isOnline: () => boolean,
  ) {}

  /** By name, seat or id, or with no text the latest. The till watches the day's orders, so this needs no network. */
  async find({ text }: { text: string }): Promise<ReturnType<Actions["find"]>> {
    const wanted = text.trim();
    const sales = [...this.sales]
      .filter(([sale, seats]) => !wanted || seats.includes(wanted.toUpperCase()) || (wanted.length >= ID_PART_MIN && sale.includes(wanted)))
      .map(([sale]) => sale)
      .sort((one, other) => (idOf(one) < idOf(other) ? 1 : -1));
    const orders = await Promise.all(sales.slice(0, LISTED_MAX).map((sale) => this.till.order(sale)));
    const named = wanted ? await this.till.findOrders(wanted, { days: [DAY], limit: LISTED_MAX }) : { orders: [], more: false };
    return { orders: [...named.orders.filter(({ sale }) => !sales.includes(sale)), ...orders], more: named.more || sales.length > LISTED_MAX };
  }

  order({ sale }: { sale: string }): Promise<ReturnType<Actions["order"]>> {
    return this.till.order(sale);
  }

  async receipt(name: string): Promise<Sold> {
    const order = await this.till.order(name);
    const lines = order.lines.filter((line) => !line.replaces);
    const total = lines.reduce((sum, line) => sum + line.total, 0);
    const signed = await this.till.codes(order.sale).then(
      (codes) => ({ codes }),
      ({ code, message }: SeamlineError) => ({ codes_error: { code, message } }),
    );
    return { outcome: "confirmed", sale: order.sale, total, lines, tenders: [], ...signed };
  }

  async reprint({ sale, line, place }: TicketName): Promise<Printed> {
    const codes = (await this.till.codes(sale, { line })).filter((code) => code.place === place);
    if (codes.length === 0) throw new Error("That ticket has just been refunded or transferred.");
    return { sale, codes };
  }

  /** The new line has the request's id, so a repeat finds that line, and only prints it again. */
  async transfer({ id, sale, line, place, name }: Handover): Promise<Printed> {
    try {
      await this.till.transfer(sale, { name }, { line, places: [place], new_line: id });
    } catch (error) {
      const { lines } = await this.till.order(sale);
      if (!lines.some((other) => other.line.startsWith(`${id}~`))) throw error;
    }
    return this.reprint({ sale, line: id, place });
  }

  async used({ sale, place }: { sale: string; place?: number }): Promise<number | null> {
    try {
      const { admitted = {} } = await this.till.order(sale, { admitted: true, timeout_ms: USED_WAIT_MS });
      return each(admitted[DAY] ?? []).filter((used) => used === (place ?? used)).length;
    } catch (error) {
      if (!(error instanceof SeamlineError && error.code === "unavailable")) throw error;
      return null;
    }
  }

  refund({ id, sale, tender }: Repayment): Promise<Refunded> {
    return this.#repayOnce(id, sale, () => this.till.refund(sale, { cashier: this.cashier, tender, day: DAY }));
  }

  void({ id, sale }: Repayment): Promise<Refunded> {
    return this.#repayOnce(id, sale, () => this.till.void(sale));
  }

  #repayOnce(id: string, sale: string, repay: () => Promise<{ total: number }>): Promise<Refunded> {
    const attempt = async (): Promise<Refunded> => {
      try {
        return { total: (await repay()).total, isEarlier: false, isOffline: !this.isOnline() };
      } catch (error) {
        if (!(error instanceof SeamlineError && error.code === "conflict")) throw error;
        if ((await this.till.order(sale)).lines.some((line) => !line.ended)) throw error;
        return { total: (await this.receipt(sale)).total, isEarlier: true, isOffline: !this.isOnline() };
      }
    };
    const repayment = this.#repayments.get(id) ?? attempt();
    this.#repayments.set(id, repayment);
    return repayment;
  }
}
