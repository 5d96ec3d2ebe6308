/** What a box office does with a sale once it is made: finds, reprints, transfers, corrects, refunds and voids it. */

import { type Order, SeamlineError, type Tendered, type Till } from "seamline/browser";
import { each, idOf } from "../places.js";
import { DAY, ROWS } from "../programme.js";
import type { Account, Handover, Listed, Printed, Refunded, Reversal, Sold, Tender, TicketName } from "../screens.js";
import { type Handheld, isUnavailable } from "./handheld.js";

/** A customer is waiting for this. */
const USED_WAIT_MS = 4000;
const LISTED_MAX = 20;
/** Shorter texts would match ids by chance. */
const ID_PART_MIN = 4;
/** A customer's "about ten past two". */
const TIME_SLACK_MS = 5 * 60_000;

export class AfterSale {
  #books: Promise<unknown> | undefined;

  constructor(
    private readonly handheld: Handheld,
    private readonly till: Till,
    private readonly cashier: string,
  ) {}

  /** The till keeps the day's orders and payments in tables, so that it can search them with no network. */
  async untilBooksAreHeld(): Promise<void> {
    this.#books ??= this.till.declareBooks({ days: [DAY], books: ["orders", "ledger"] });
    await this.#books.catch((error: unknown) => {
      this.#books = undefined;
      throw error;
    });
  }

  /** By a seat, a time of day, the start of an id or part of a name. With no text, the latest. */
  async find(typed: string): Promise<{ orders: Listed[]; more: boolean }> {
    await this.untilBooksAreHeld();
    const text = typed.trim();
    const [seat, at_ms] = [ROWS.flat().find((seat) => seat === text.toUpperCase()), timeOfDay(text)];
    if (seat) return this.#list({ seat });
    if (at_ms !== null) return this.#list({ from_ms: at_ms - TIME_SLACK_MS, to_ms: at_ms + 60_000 + TIME_SLACK_MS });
    if (!text) return this.#list({});

    const id = idOf(text).toUpperCase();
    const byId = id.length >= ID_PART_MIN && /^[0-9A-Z]+$/.test(id) ? await this.#list({ id_prefix: id }) : { orders: [], more: false };
    const byName = await this.till.findOrders(text, { days: [DAY], limit: LISTED_MAX });
    const named = await Promise.all(byName.orders.map(({ sale }) => this.#list({ id_prefix: sale.slice(sale.lastIndexOf("/") + 1) })));
    const orders = new Map([byId, ...named].flatMap(({ orders }) => orders).map((order) => [order.sale, order]));
    return { orders: [...orders.values()], more: byId.more || byName.more };
  }

  order(sale: string): Promise<Order> {
    return this.till.order(sale);
  }

  async account(sale: string): Promise<Account> {
    await this.untilBooksAreHeld();
    const rows = await this.handheld.device.sql<Tendered & { isBack: number }>(
      `SELECT kind = 'refund' AS isBack, tender, sum(amount) AS amount, sum(tip) AS tip FROM payments WHERE sale = ?
       GROUP BY isBack, tender HAVING sum(amount) != 0 ORDER BY tender DESC`,
      [sale],
    );
    const paidBack = rows.filter(({ isBack }) => isBack).map(({ tender, amount, tip }) => ({ tender, amount: -amount, tip: -tip }));
    return { paid: rows.filter(({ isBack }) => !isBack), paidBack };
  }

  /** The tip stays, and a repeat changes nothing. */
  async correct(sale: string, tender: Tender): Promise<Tendered[]> {
    return this.handheld.onceFinal((await this.handheld.insist(() => this.till.correct(sale, { tender }))).tenders);
  }

  async receipt(name: string): Promise<Sold> {
    const order = await this.till.order(name);
    const lines = order.lines.filter((line) => !line.replaces);
    const total = lines.reduce((sum, line) => sum + line.total, 0);
    const signed = await this.till.codes(order.sale).then(
      (codes) => ({ codes }),
      ({ code, message }: SeamlineError) => ({ codes_error: { code, message } }),
    );
    return { outcome: "confirmed", sale: order.sale, total, lines, ...signed };
  }

  async reprint({ sale, line, place }: TicketName): Promise<Printed> {
    const codes = (await this.till.codes(sale, { line })).filter((code) => code.place === place);
    if (codes.length === 0) throw new Error("That ticket has just been refunded or transferred.");
    return { sale, codes, lines: (await this.till.order(sale)).lines };
  }

  /** The new line has the request's id, so a repeat finds that line, and only prints it again. */
  async transfer({ id, sale, line, place, name }: Handover): Promise<Printed> {
    const transfer = async (): Promise<Printed> => {
      try {
        await this.till.transfer(sale, { name }, { line, places: [place], new_line: id });
      } catch (error) {
        const { lines } = await this.till.order(sale);
        if (!lines.some((other) => other.line.startsWith(`${id}~`))) throw error;
      }
      return this.reprint({ sale, line: id, place });
    };
    return this.handheld.onceFinal(await this.handheld.insist(transfer));
  }

  /** How many of a sale's tickets have been let in, of all or of one place. Null if the till cannot find out. */
  async used(sale: string, place?: number): Promise<number | null> {
    try {
      const { admitted = {} } = await this.till.order(sale, { admitted: true, timeout_ms: USED_WAIT_MS });
      return each(admitted[DAY] ?? []).filter((used) => used === (place ?? used)).length;
    } catch (error) {
      if (!isUnavailable(error)) throw error;
      return null;
    }
  }

  /** A till never ends a place twice, so a repeat pays nothing more. */
  async reverse({ kind, sale, place, tender }: Reversal): Promise<Refunded> {
    const options = { cashier: this.cashier, tender: tender ?? undefined, day: DAY, places: place === undefined ? undefined : [place] };
    const reverse = async (): Promise<Refunded["tenders"]> => {
      try {
        return (await (kind === "void" ? this.till.void(sale) : this.till.refund(sale, options))).tenders;
      } catch (error) {
        const isValid = (line: Order["lines"][number]): boolean =>
          each(line.places).some((it) => it === (place ?? it) && !each(line.ended_places).includes(it));
        if (!(error instanceof SeamlineError) || (await this.till.order(sale)).lines.some(isValid)) throw error;
        return null;
      }
    };
    const tenders = await this.handheld.onceFinal(await this.handheld.insist(reverse));
    return { tenders, isOffline: !(await this.handheld.screen()).isOnline };
  }

  async #list(filter: { seat?: string; id_prefix?: string; from_ms?: number; to_ms?: number }): Promise<{ orders: Listed[]; more: boolean }> {
    const { orders, next } = await this.till.orders({ ...filter, day: DAY, limit: LISTED_MAX });
    const listed = orders.map(({ sale, customer, time_ms, lines }) => ({
      sale,
      name: customer.name,
      time_ms,
      lines: lines.flatMap(({ item, valid_count, seats }) => (valid_count > 0 ? { item, count: valid_count, seats } : [])),
    }));
    return { orders: listed, more: next !== null };
  }
}

/** The last moment at which the clock showed `14:05`, or will within the hour. Null if the text is no time. */
function timeOfDay(text: string): number | null {
  const [, hours, minutes] = /^([01]?\d|2[0-3])[:.]([0-5]\d)$/.exec(text) ?? [];
  if (hours === undefined) return null;
  const at = new Date(Date.now() + 3_600_000);
  const latest_ms = at.getTime();
  if (at.setHours(Number(hours), Number(minutes), 0, 0) > latest_ms) at.setDate(at.getDate() - 1);
  return at.getTime();
}
