/** A box office: what it can offer now, and its sales. It knows only what its own device knows. */

import { setTimeout as sleep } from "node:timers/promises";
import { type Offer, type Refused, type Reservation, type ReserveOptions, SeamlineError, type Takings, Till } from "seamline";
import { DAY, GOODS, ROWS, STAGE, TILLS } from "../programme.js";
import type { Availability, Basket, Sold, TillScreen } from "../screens.js";
import { AfterSale } from "./after-sale.js";
import type { Handheld } from "./handheld.js";

/** No customer is waiting for these. */
const HOLD_WAIT_MS = 60_000;
const HOLD_RETRY_MS = 2000;
const HOLD_TRIES = 10;
const SITE_TAKINGS_INTERVAL_MS = 1000;

export class BoxOffice {
  readonly afterSale: AfterSale;
  readonly #till: Till;
  /** The seats of each sale that this device has heard of, less those refunded. */
  readonly #seatsBySale = new Map<string, string[]>();
  #orderChanges = 0;
  #siteTakings: Takings | null = null;

  private constructor(
    readonly handheld: Handheld,
    readonly post: (typeof TILLS)[number],
  ) {
    this.#till = new Till(handheld.device);
    this.afterSale = new AfterSale(this.#till, post.cashier, this.#seatsBySale, () => handheld.screen().isOnline);
  }

  static async open(handheld: Handheld, post: (typeof TILLS)[number]): Promise<BoxOffice> {
    const office = new BoxOffice(handheld, post);
    await handheld.inBackground("watch orders", () => office.#till.watchOrders(DAY));
    void handheld.inBackground("follow orders", () => office.#followOrders());
    void handheld.inBackground("follow the connection", () => office.#followDevice());
    void office.#followSiteTakings();
    await handheld.inBackground("stock up", () => office.#stockUp());
    return office;
  }

  /** A basket that is sent again gets its first receipt, and sells nothing more. */
  async sell(basket: Basket): Promise<Sold | Refused> {
    const { sale, offers, options } = this.#ringUp(basket);
    try {
      return await this.#till.sell(sale, offers, { ...options, codes: true });
    } catch (error) {
      return this.#earlierReceipt(sale, error);
    }
  }

  /** Keeps a basket from other customers while its card is charged. A repeat gets the same reservation. */
  reserve(basket: Basket): Promise<Reservation | Refused> {
    const { sale, offers, options } = this.#ringUp(basket);
    return this.#till.reserve(sale, offers, options);
  }

  confirm({ sale }: { sale: string }): Promise<Sold> {
    return this.#till.confirm(sale, { codes: true }).catch((error) => this.#earlierReceipt(sale, error));
  }

  async cancel({ sale }: { sale: string }): Promise<void> {
    await this.#till.cancel(sale);
  }

  async screen(): Promise<TillScreen> {
    const screen = this.handheld.screen();
    const holdings = this.handheld.device.holdings();
    const heldSeats = new Set(holdings.flatMap((holding) => holding.seats));
    const soldSeats = new Set([...this.#seatsBySale.values()].flat());
    // What was refused stays grey until the library says that it is worth offering again.
    const short = new Set(this.handheld.device.shortages().flatMap(({ item, seats }) => seats ?? [item]));
    const catalog = await this.#catalog();
    const availability = (item: string, name: string, isHeld: boolean): Availability =>
      catalog[item]?.closed ? "out" : isHeld ? "held" : screen.isOnline && !short.has(name) ? "free" : "out";

    // A hold is firm, so there is no point in asking for a seat of another till's block.
    for (const seat of TILLS.filter((other) => other !== this.post).flatMap((other) => other.block.flat())) short.add(seat);
    const seats: TillScreen["seats"] = {};
    for (const seat of ROWS.flat()) seats[seat] = soldSeats.has(seat) ? "sold" : availability(STAGE.item, seat, heldSeats.has(seat));
    const goods: TillScreen["goods"] = {};
    for (const item of Object.keys(catalog).filter((item) => item !== STAGE.item)) {
      const units = holdings.find((holding) => holding.item === item)?.units ?? [];
      const held = units.reduce((sum, [, count]) => sum + count, 0);
      goods[item] = { held, availability: availability(item, item, held > 0 || catalog[item]!.unlimited) };
    }
    const own = await this.#till.takings(DAY);
    return { ...screen, cashier: this.post.cashier, catalog, seats, goods, orderChanges: this.#orderChanges, own, site: screen.isOnline ? this.#siteTakings : null };
  }

  /** The lines name no price, so the catalog's counts. Each seat has a line, so that a refusal says which one it is about. */
  #ringUp({ id, seats, goods, name, tender }: Basket): { sale: string; offers: Offer[]; options: ReserveOptions } {
    const offers: Offer[] = seats.map((seat) => ({ item: STAGE.item, seats: [seat] }));
    for (const [item, count] of Object.entries(goods)) offers.push({ item, count });
    const options: ReserveOptions = { cashier: this.post.cashier, tender, customer: name.trim() ? { name: name.trim() } : {} };
    return { sale: `${this.handheld.device.home}/${DAY}/${this.post.id}/${id}`, offers, options };
  }

  #earlierReceipt(sale: string, error: unknown): Promise<Sold> {
    if (!(error instanceof SeamlineError && error.state === "confirmed")) throw error;
    return this.afterSale.receipt(sale);
  }

  /** Empty until the device has first received it. */
  async #catalog(): Promise<TillScreen["catalog"]> {
    const catalog: TillScreen["catalog"] = {};
    await this.handheld.inBackground("read the catalog", async () => {
      for (const { scope, item, title, price, closed, unlimited } of await this.#till.catalog()) {
        if (scope === this.handheld.device.home && price !== null) catalog[item] = { title: title ?? item, price, closed, unlimited };
      }
    });
    return catalog;
  }

  /** Gets the rights that it would need if the Wi-Fi failed. Seats that are sold are refused, and that is fine. */
  async #stockUp(): Promise<void> {
    const { device } = this.handheld;
    await device.prepare(GOODS.map(({ item, per_hour }) => ({ item, per_hour })), 1);
    await Promise.all(this.post.block.flat().map((seat) => this.#hold(seat)));
  }

  /** A seat is free a moment after its refund, once its seam has heard of that. */
  async #hold(seat: string): Promise<void> {
    for (let tries = 0; tries < HOLD_TRIES && ![...this.#seatsBySale.values()].flat().includes(seat); tries++) {
      const answer = await this.handheld.device.hold({ item: STAGE.item, seats: [seat] }, { wait_ms: HOLD_WAIT_MS });
      if (answer.outcome !== "refused" || answer.reason === "offline") return;
      await sleep(HOLD_RETRY_MS);
    }
  }

  async #followOrders(): Promise<void> {
    for await (const { sold = [], ended = [], ended_places = [] } of await this.#till.followOrders(DAY)) {
      for (const sale of new Set([...sold, ...[...ended, ...ended_places].map(([sale]) => sale)])) {
        const { lines } = await this.#till.order(sale);
        this.#seatsBySale.set(sale, lines.flatMap((line) => (line.ended ? [] : line.seats)));
      }
      this.#orderChanges++;
      // A seat of its block may have come back.
      if (ended.length > 0) void this.handheld.inBackground("stock up", () => this.#stockUp());
    }
  }

  async #followDevice(): Promise<void> {
    for await (const event of this.handheld.device.events()) {
      if (event.event === "connection" && event.server !== null) void this.handheld.inBackground("stock up", () => this.#stockUp());
    }
  }

  async #followSiteTakings(): Promise<void> {
    await this.handheld.inBackground("read the site's takings", async () => {
      try {
        this.#siteTakings = await this.#till.takings(DAY, { site: this.handheld.device.home });
      } catch (error) {
        this.#siteTakings = null;
        if (!(error instanceof SeamlineError && error.code === "unavailable")) throw error;
      }
    });
    setTimeout(() => this.#followSiteTakings(), SITE_TAKINGS_INTERVAL_MS);
  }
}
