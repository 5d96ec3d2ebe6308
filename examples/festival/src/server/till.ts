/** A box office: what it can offer now, and its sales. It knows only what its own device knows. */

import { type Offer, type Refused, SeamlineError, type Takings, Till } from "seamline";
import { DAY, GOODS, ROWS, STAGE, type TILLS } from "../programme.js";
import type { Actions, Availability, Basket, Sold, TillScreen } from "../screens.js";
import type { Handheld } from "./handheld.js";

/** No customer is waiting for these. */
const HOLD_WAIT_MS = 60_000;
const SITE_TAKINGS_INTERVAL_MS = 1000;
/** A customer is waiting for this. */
const USED_WAIT_MS = 4000;

type Refunded = ReturnType<Actions["refund"]>;

export class BoxOffice {
  readonly #till: Till;
  /** The seats of each sale that this device has heard of, less those refunded. */
  readonly #seatsBySale = new Map<string, string[]>();
  /** By the screen's id for the request, so that one which is sent again gets the first answer. */
  readonly #refunds = new Map<string, Promise<Refunded>>();
  #siteTakings: Takings | null = null;

  private constructor(
    readonly handheld: Handheld,
    readonly post: (typeof TILLS)[number],
  ) {
    this.#till = new Till(handheld.device);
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
  async sell({ id, seats, goods, tender }: Basket): Promise<Sold | Refused> {
    // A line for each seat, so that a refusal says which one it is about.
    const offers: Offer[] = seats.map((seat) => ({ item: STAGE.item, seats: [seat], price: STAGE.price }));
    for (const { item, price, admits } of GOODS) {
      if (goods[item]) offers.push({ item, count: goods[item], price, admits });
    }
    const sale = `${this.handheld.device.home}/${DAY}/${this.post.id}/${id}`;
    try {
      return await this.#till.sell(sale, offers, { cashier: this.post.cashier, tender, codes: true });
    } catch (error) {
      if (!(error instanceof SeamlineError && error.state === "confirmed")) throw error;
      return this.#receipt(sale);
    }
  }

  async used({ sale }: { sale: string }): Promise<number | null> {
    try {
      const { admitted = {} } = await this.#till.order(sale, { admitted: true, timeout_ms: USED_WAIT_MS });
      return (admitted[DAY] ?? []).reduce((sum, [, count]) => sum + count, 0);
    } catch (error) {
      if (!(error instanceof SeamlineError && error.code === "unavailable")) throw error;
      return null;
    }
  }

  refund({ id, sale, tender }: Parameters<Actions["refund"]>[0]): Promise<Refunded> {
    const refund = this.#refunds.get(id) ?? this.#refund(sale, tender);
    this.#refunds.set(id, refund);
    return refund;
  }

  async screen(): Promise<TillScreen> {
    const screen = this.handheld.screen();
    const holdings = this.handheld.device.holdings();
    const heldSeats = new Set(holdings.flatMap((holding) => holding.seats));
    const soldSeats = new Set([...this.#seatsBySale.values()].flat());
    // What was refused stays grey until the library says that it is worth offering again.
    const short = new Set(this.handheld.device.shortages().flatMap(({ item, seats }) => seats ?? [item]));
    const availability = (name: string, isHeld: boolean): Availability =>
      isHeld ? "held" : screen.isOnline && !short.has(name) ? "free" : "out";

    const seats: TillScreen["seats"] = {};
    for (const seat of ROWS.flat()) seats[seat] = soldSeats.has(seat) ? "sold" : availability(seat, heldSeats.has(seat));
    const goods: TillScreen["goods"] = {};
    for (const { item } of GOODS) {
      const units = holdings.find((holding) => holding.item === item)?.units ?? [];
      const held = units.reduce((sum, [, count]) => sum + count, 0);
      goods[item] = { held, availability: availability(item, held > 0) };
    }
    const own = await this.#till.takings(DAY);
    return { ...screen, cashier: this.post.cashier, seats, goods, own, site: screen.isOnline ? this.#siteTakings : null };
  }

  async #receipt(name: string): Promise<Sold> {
    const { sale, lines } = await this.#till.order(name);
    const total = lines.reduce((sum, { count, price }) => sum + count * price, 0);
    const signed = await this.#till.codes(sale).then(
      (codes) => ({ codes }),
      ({ code, message }: SeamlineError) => ({ codes_error: { code, message } }),
    );
    return { outcome: "confirmed", sale, total, lines, ...signed };
  }

  async #refund(sale: string, tender: string): Promise<Refunded> {
    try {
      const { total } = await this.#till.refund(sale, { cashier: this.post.cashier, tender, day: DAY });
      return { total, isEarlier: false };
    } catch (error) {
      if (!(error instanceof SeamlineError && error.code === "conflict")) throw error;
      return { total: (await this.#receipt(sale)).total, isEarlier: true };
    }
  }

  /** Gets the rights that it would need if the Wi-Fi failed. Seats that are sold are refused, and that is fine. */
  async #stockUp(): Promise<void> {
    const { device } = this.handheld;
    await device.prepare(GOODS.map(({ item, per_hour }) => ({ item, per_hour })), 1);
    await Promise.all(this.post.block.flat().map((seat) => device.hold({ item: STAGE.item, seats: [seat] }, { wait_ms: HOLD_WAIT_MS })));
  }

  async #followOrders(): Promise<void> {
    for await (const { sold = [], ended = [], ended_places = [] } of await this.#till.followOrders(DAY)) {
      for (const sale of new Set([...sold, ...[...ended, ...ended_places].map(([sale]) => sale)])) {
        const { lines } = await this.#till.order(sale);
        this.#seatsBySale.set(sale, lines.flatMap((line) => (line.ended ? [] : line.seats)));
      }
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
