/** Ticketing. A sale is named `<site>/<day>/<stall>/<id>`, and the till adds a stamp to the id. See `docs/tickets.md`. */

import type { Device } from "./device.js";
import { SeamlineError } from "./errors.js";
import { type Native, WAIT_MAX_MS } from "./native.js";
import { Handle } from "./queries.js";
import { type BookTables, type OrderPage, type OrdersOptions, askUnlessAborted } from "./sql.js";
import type { Stream } from "./stream.js";
import type * as tickets from "./tickets-types.js";
import { editsOf } from "./transaction.js";
import type { Refused, Shape, Timeout } from "./types.js";

/** An id for a sale, a scan or a note that no other will have. */
export function randomName(): string {
  return btoa(String.fromCharCode(...crypto.getRandomValues(new Uint8Array(9)))).replaceAll("+", "-").replaceAll("/", "_");
}

/** A device that sells. Its pending sales settle by themselves: see `Device.events`. */
export class Till {
  readonly #native: Native;

  constructor(device: Device<any>) {
    this.#native = device.native;
  }

  /** Keeps a day's orders on the device, to refund and find them offline. Only the first time needs a server. */
  async watchOrders(day: string, stall?: string, options?: Timeout): Promise<void> {
    await within(options, this.#native.ask({ op: "watch_orders", day, stall, events: false }));
  }

  /** Watches them, and follows what is new in them. */
  async followOrders(day: string, stall?: string, options?: Timeout): Promise<Stream<tickets.News>> {
    // A watch of its own keeps the rows when the stream ends.
    await this.watchOrders(day, stall, options);
    return this.#native.follow({ op: "watch_orders", day, stall });
  }

  /** The listings of the home and the root, which the till keeps and sells by offline. Or those of one `scope`. */
  async catalog(options?: Timeout & { scope?: string }): Promise<tickets.Listing[]> {
    return (await this.#native.ask<{ items: tickets.Listing[] }>({ ...options, op: "catalog" })).items;
  }

  /** Changes some fields of an item's listing, for every till. The item must have stock, or be `unlimited`. */
  async setItem(scope: string, item: string, change: tickets.ListingChange): Promise<void> {
    await this.#native.ask({ ...change, op: "set_item", scope, item });
  }

  /** Deletes an item whose units are all free. It can then be created again. */
  async deleteItem(scope: string, item: string): Promise<void> {
    await this.#native.ask({ op: "delete_item", scope, item });
  }

  /** An item's rows of seats. It needs a server, and a role that may read stock reports. */
  async seatMap(scope: string, item: string, options?: Timeout): Promise<tickets.Seat[][]> {
    return (await this.#native.ask<{ rows: tickets.Seat[][] }>({ ...options, op: "seat_map", scope, item })).rows;
  }

  /** Sells all the offers or none, under a new name. If the name has been used, it throws `conflict` with that sale's `state`, and sells nothing more. */
  sell(sale: string, lines: readonly tickets.Offer[], options?: tickets.SellOptions & { pending?: false }): Promise<tickets.Receipt | Refused>;
  sell(sale: string, lines: readonly tickets.Offer[], options: tickets.SellOptions): Promise<tickets.Receipt | Refused | tickets.PendingSale>;
  async sell(sale: string, lines: readonly tickets.Offer[], options?: tickets.SellOptions): Promise<unknown> {
    return this.#native.ask({ ...withEdits(options), op: "sell", sale, lines });
  }

  /**
   * Sets a sale's units aside while a card is charged. It outlives a restart, and nothing is in the books until `confirm`.
   * A repeat gives the same reservation.
   */
  reserve(sale: string, lines: readonly tickets.Offer[], options?: tickets.ReserveOptions): Promise<tickets.Reservation | Refused> {
    return this.#native.ask({ ...options, op: "reserve", sale, lines });
  }

  /**
   * Makes a reservation a sale, with no network. A repeat gives the same receipt. Reverse the charge if it throws
   * `conflict` with the state `ended` or `lost`, or `rejected` because the till is revoked.
   * Keep it if the state is `confirmed`, and for now after `unavailable`, which says that the till cannot tell.
   */
  async confirm(sale: string, options?: tickets.ConfirmOptions): Promise<tickets.Receipt> {
    return this.#native.ask({ ...withEdits(options), op: "confirm", sale });
  }

  /** Ends a reservation with no sale, and says whether there was one. If it was confirmed, it throws `conflict`. */
  async cancel(sale: string): Promise<boolean> {
    return (await this.#native.ask<{ cancelled: boolean }>({ op: "cancel", sale })).cancelled;
  }

  /** Those that this till can still confirm. */
  async reservations(): Promise<tickets.Reservation[]> {
    return (await this.#native.ask<{ reservations: tickets.Reservation[] }>({ op: "reservations" })).reservations;
  }

  /** An order of any site: from the device if it watches it, or else from a server. */
  async order(sale: string, options?: Timeout & { admitted?: boolean }): Promise<tickets.Order> {
    return (await this.#native.ask<{ order: tickets.Order }>({ ...options, op: "order", sale })).order;
  }

  /** Signs a confirmed sale's codes again: to print it a second time, or once it has settled. Transferred tickets need their `line`. */
  async codes(sale: string, options?: Timeout & { line?: string }): Promise<tickets.Code[]> {
    return (await this.#native.ask<{ codes: tickets.Code[] }>({ ...options, op: "codes", sale })).codes;
  }

  /** This till's own takings on a day, with no network. With `site`, all that site's, from a server. It throws if they name several currencies. */
  takings(day: string, options?: Timeout & { site?: string }): Promise<tickets.Takings> {
    return this.#native.ask({ ...options, op: "takings", day });
  }

  /** The same for each currency, and for the payments that name none. */
  async takingsByCurrency(day: string, options?: Timeout & { site?: string }): Promise<tickets.Takings[]> {
    return (await this.#native.ask<{ currencies: tickets.Takings[] }>({ ...options, op: "takings", day, by_currency: true })).currencies;
  }

  /** Says how one of this till's sales was really paid. It needs no network, no unit moves, and a repeat changes nothing. */
  correct(sale: string, payment: tickets.CorrectOptions): Promise<tickets.Corrected> {
    return this.#native.ask({ ...payment, op: "correct", sale });
  }

  /** The currency of the home, or of a `scope`, if it has one. */
  async currency(options?: Timeout & { scope?: string }): Promise<string | null> {
    return (await this.#native.ask<{ currency: string | null }>({ ...options, op: "currency" })).currency;
  }

  /** Sets the currency that a scope's tills sell in. Prices keep theirs, and nothing is converted. */
  async setCurrency(scope: string, currency: string): Promise<void> {
    await this.#native.ask({ op: "set_currency", scope, currency });
  }

  /** Refunds some lines or places of an order, or all of it. */
  async refund(sale: string, options?: tickets.RefundOptions): Promise<tickets.Refund> {
    return this.#native.ask({ ...withEdits(options), op: "refund", sale });
  }

  /**
   * Ends a line, or some of its places, and sells another. If that is refused, the old one stays. It fails with
   * `bad_request` rather than take away a ticket or a day that it was not told to: name the `places`, and a pass's `days`.
   */
  upgrade(sale: string, to: tickets.Offer, options?: tickets.UpgradeOptions): Promise<tickets.Receipt | Refused> {
    return this.#native.ask({ ...options, op: "upgrade", sale, to });
  }

  /** Voids some tickets' codes, and moves them to a new line for their new holder. The seats are never on sale. */
  transfer(sale: string, to: Record<string, string>, options?: tickets.TransferOptions): Promise<tickets.Receipt> {
    return this.#native.ask({ ...options, op: "transfer", sale, to });
  }

  /** Refunds the whole of this till's last sale and its tip, to the tenders that took it. It needs no network. */
  void(sale: string): Promise<tickets.Refund> {
    return this.#native.ask({ op: "void", sale });
  }

  /**
   * Erases for good an order's notes, and its buyer and holders, or just those who have all the `matching` fields.
   * A `matching` with no field, or with one that is blank or undefined, is an error. The sale stays whole and refundable.
   */
  erase(sale: string, options?: { matching?: Record<string, string> }): Promise<tickets.Erased> {
    if (!options || !("matching" in options)) return this.#native.ask({ ...options, op: "erase", sale });
    // JSON drops what is undefined, and fewer fields match more people.
    const fields = Object.entries<string | undefined>(options.matching ?? {}).map(([field, text]) => [field, text ?? ""]);
    return this.#native.ask({ ...options, op: "erase", sale, matching: Object.fromEntries(fields) });
  }

  /** Watches some of its home's books, and declares their SQL tables. It resolves to the shapes that it watches, once they are held. */
  async declareBooks(tables?: BookTables): Promise<Shape[]> {
    return (await this.#native.ask<{ shapes: Shape[] }>({ ...tables, op: "declare_books" })).shapes;
  }

  /** A page of the orders in those tables, newest first. It needs no network. */
  orders(options?: OrdersOptions): Promise<OrderPage> {
    return askUnlessAborted(this.#native, { op: "orders" }, options);
  }

  /** Finds orders by parts of a customer's name or address. Those that are not watched are read from a server. */
  findOrders(text: string, options?: tickets.SearchOptions): Promise<{ orders: tickets.Order[]; more: boolean }> {
    return this.#native.ask({ ...options, op: "find_orders", text });
  }

  /** Declines a sale that a lost till has left pending. */
  async abandon(sale: string): Promise<void> {
    await this.#native.ask({ op: "abandon", sale });
  }

  /** Adds a note to an order of any site. Given its whole name, it needs neither a network nor the order. */
  async note(sale: string, text: string, options?: { note?: string }): Promise<void> {
    await this.#native.ask({ ...options, op: "note", sale, text });
  }

  /** Indexes watched orders by a field of their customer, such as `email`. */
  ordersByCustomer(field: string, day: string, stall?: string): OrdersByCustomer {
    return new OrdersByCustomer(this.#native, { call: "orders_by_customer", field, day, stall });
  }

  /** Drops all that this device keeps of a day's orders. */
  async forgetDay(day: string): Promise<void> {
    await this.#native.ask({ op: "forget_day", day });
  }
}

export class OrdersByCustomer extends Handle {
  /** The confirmed and pending orders whose field is exactly this. It needs no network. */
  find(value: string): Promise<tickets.Order[]> {
    return this.use({ key: value });
  }
}

/** A device at its home's gates on one day. */
export class Gate {
  readonly #native: Native;

  private constructor(
    device: Device<any>,
    readonly day: string,
  ) {
    this.#native = device.native;
  }

  /** Watches the day's list, and resolves once the device holds it. A gate that has never had it and has no server goes by signatures. */
  static async open(device: Device<any>, day: string, options?: Timeout): Promise<Gate> {
    // This watch keeps the list when a follower ends.
    const held = device.native.ask({ op: "watch_gate", day, events: false });
    await within(options, Promise.race([held, device.native.ask({ call: "watch_list", day })]));
    return new Gate(device, day);
  }

  /** Judges one person's signed code and saves the scan. It needs no network, nor to have heard of the sale. */
  scan(code: string, options?: tickets.ScanOptions): Promise<(tickets.Scanned & tickets.Pass) | tickets.BadCode> {
    return this.#native.ask({ ...options, op: "scan", code, day: this.day });
  }

  /** Lets in `count` of a party that staff have looked up, or all of it. A name proves nothing, so never take one from a barcode. */
  scanSale(sale: string, options?: tickets.ScanOptions & { count?: number }): Promise<tickets.Scanned | { verdict: "unknown" }> {
    return this.#native.ask({ ...options, op: "scan", sale, day: this.day });
  }

  /** A sale's entry. It throws `not_found` if that is for another site or day, is not confirmed, or has not reached this gate. */
  ticket(sale: string): tickets.Ticket {
    return this.#native.now<{ ticket: tickets.Ticket }>({ call: "ticket", sale, day: this.day }).ticket;
  }

  /** The whole list, as this gate has it. */
  async tickets(): Promise<(tickets.Ticket | tickets.Broken)[]> {
    return (await this.#native.ask<{ tickets: tickets.Ticket[] }>({ op: "gate_list", day: this.day })).tickets;
  }

  /** Follows what is new in the list. */
  follow(): Stream<tickets.News> {
    return this.#native.follow({ op: "watch_gate", day: this.day });
  }
}

function withEdits({ also, ...options }: tickets.Also = {}): object {
  return also === undefined ? options : { ...options, edits: editsOf(also) };
}

/** A watch has no timeout of its own. This ends the wait, and leaves the shape watched. */
function within({ timeout_ms }: Timeout = {}, watching: Promise<unknown>): Promise<unknown> {
  if (timeout_ms === undefined || timeout_ms > WAIT_MAX_MS) return watching;
  return new Promise((resolve, reject) => {
    if (Number.isNaN(timeout_ms)) reject(new SeamlineError("bad_request", "timeout_ms is NaN: give a number"));
    const timer = setTimeout(reject, timeout_ms, new SeamlineError("unavailable", "the rows have not arrived yet: the first time needs a server"));
    watching.then(resolve, reject).finally(() => clearTimeout(timer));
  });
}
