/** A box office: what it can offer now, and its sales. It knows only what its own device knows. */

import { type Offer, type Refused, type Reservation, type SellOptions, SeamlineError, Till } from "seamline/browser";
import { DAY, ROWS, STAGE } from "../programme.js";
import type { Availability, Basket, Catalog, Choices, Drawers, Payment, Sold, TillScreen } from "../screens.js";
import { AfterSale } from "./after-sale.js";
import { Clashes } from "./clashes.js";
import { type Handheld, isUnavailable, pause } from "./handheld.js";

/** The screen asks again in a moment. */
const LOOK_WAIT_MS = 2000;
const RESERVING_TRIES = 6;

export class BoxOffice {
  readonly afterSale: AfterSale;
  readonly #till: Till;
  readonly #clashes: Clashes;
  #soldSeats = new Set<string>();
  #catalog: Catalog = {};
  #orderChanges = 0;

  constructor(
    readonly handheld: Handheld,
    readonly cashier: string,
  ) {
    this.#till = new Till(handheld.device);
    this.afterSale = new AfterSale(handheld, this.#till, cashier);
    this.#clashes = new Clashes(handheld, this.#till);
    void handheld.keepUp("follow refunds", () => this.afterSale.untilBooksAreHeld().then(() => this.#clashes.followRefunds()));
    void handheld.keepUp("follow the seats", () => this.#followSeats());
    void handheld.keepUp("follow orders", () => this.#followOrders());
  }

  /**
   * Sells for cash. The tender names the sum that the customer was told, so the library refuses the sale if a price has changed
   * since. A basket that is sent again gets its first receipt, and sells nothing more.
   */
  async sell(basket: Basket): Promise<Sold | Refused> {
    const { tip } = basket.payment;
    const options = { ...this.#optionsOf(basket), tenders: [{ tender: "cash", amount: basket.total + tip }], ...(tip > 0 && { tip }), codes: true };
    const sale = this.#nameOf(basket);
    const answer = await this.handheld.insist(() => this.#till.sell(sale, offersOf(basket), options).catch((error) => this.#earlierReceipt(sale, error)));
    return answer.outcome === "confirmed" ? this.handheld.onceFinal(answer) : answer;
  }

  /** Keeps a basket from other customers while its card is charged. A repeat gets the same reservation. */
  reserve(basket: Basket): Promise<Reservation | Refused> {
    return this.handheld.insist(() => this.#till.reserve(this.#nameOf(basket), offersOf(basket), this.#optionsOf(basket)));
  }

  /** The same for a customer who has paid. An earlier run's hand-back of that very basket may still be on its way. */
  async reserveOnceOnline(basket: Basket): Promise<Reservation | Refused> {
    for (let tries = 1; ; tries++) {
      await this.handheld.device.sync({ timeout_ms: LOOK_WAIT_MS }).catch(() => {});
      const answer = await this.reserve(basket);
      if (answer.outcome === "reserved" || tries === RESERVING_TRIES) return answer;
      await pause();
    }
  }

  /** Null if the reservation is over with no sale, as after a reload. A till that cannot tell that yet waits for a server. */
  async confirm(sale: string, payment: Payment): Promise<Sold | null> {
    const confirm = (): Promise<Sold | null> =>
      this.#till.confirm(sale, { ...tendered(payment), codes: true }).catch((error) => (isOver(error) ? null : this.#earlierReceipt(sale, error)));
    return this.handheld.onceFinal(await this.handheld.insist(confirm, isUnavailable));
  }

  /** Returns whether the basket was still set aside. */
  cancel(sale: string): Promise<boolean> {
    return this.handheld.insist(() => this.#till.cancel(sale));
  }

  /**
   * Gets the rights to sell a basket with no network. They last until this page is closed, and a crash strands them. So a
   * till holds only what its cashier asks for.
   */
  async hold(choices: Choices): Promise<Refused | null> {
    for (const [index, need] of offersOf(choices).entries()) {
      if (this.#catalog[need.item]?.unlimited) continue;
      const answer = await this.handheld.insist(() => this.handheld.device.hold(need));
      if (answer.outcome === "refused") return { ...answer, index };
    }
    return null;
  }

  /** By the catalog as it is now. */
  async totalOf({ seats, goods }: Choices): Promise<number> {
    await this.#readCatalog();
    return Object.entries({ ...goods, [STAGE.item]: seats.length }).reduce((sum, [item, count]) => sum + count * (this.#catalog[item]?.price ?? 0), 0);
  }

  handBack(): Promise<void> {
    return this.handheld.insist(() => this.handheld.device.endShift());
  }

  async screen(): Promise<TillScreen> {
    const { device } = this.handheld;
    const [holdings, shortages, reservations] = await Promise.all([device.holdings(), device.shortages(), this.#till.reservations(), this.#readCatalog()]);
    const [screen, catalog] = [await this.handheld.screen(), this.#catalog];
    const heldSeats = new Set(holdings.flatMap((holding) => holding.seats));
    const heldOf = (item: string): number => holdings.find((holding) => holding.item === item)?.units.reduce((sum, [, count]) => sum + count, 0) ?? 0;
    // What was refused stays grey until the library says that it is worth offering again.
    const short = new Set(shortages.flatMap(({ item, seats }) => seats ?? [item]));
    const availability = (item: string, name: string, isHeld: boolean): Availability =>
      catalog[item]?.closed ? "out" : isHeld ? "held" : screen.isOnline && !short.has(name) ? "free" : "out";

    const seats: TillScreen["seats"] = {};
    for (const seat of ROWS.flat()) seats[seat] = !heldSeats.has(seat) && this.#soldSeats.has(seat) ? "sold" : availability(STAGE.item, seat, heldSeats.has(seat));
    const goods: TillScreen["goods"] = {};
    for (const item of Object.keys(catalog).filter((item) => item !== STAGE.item)) {
      goods[item] = { held: heldOf(item), availability: availability(item, item, heldOf(item) > 0 || catalog[item]!.unlimited) };
    }
    const held = holdings.reduce((sum, { item }) => sum + heldOf(item), 0);
    const reserved = reservations.map(({ sale }) => sale);
    return { ...screen, catalog, seats, goods, held, orderChanges: this.#orderChanges, reserved, clashes: this.#clashes.all };
  }

  async drawers(): Promise<Drawers> {
    const { name, home } = this.handheld.device;
    const ofSite = this.#till.takings(DAY, { site: home, timeout_ms: LOOK_WAIT_MS }).catch(() => null);
    return { till: name, site: await ofSite, own: await this.#till.takings(DAY) };
  }

  #nameOf({ id }: Basket): string {
    return `${this.handheld.device.home}/${DAY}/${this.handheld.post.id}/${id}`;
  }

  #optionsOf({ name }: Basket): Pick<SellOptions, "cashier" | "customer"> {
    return { cashier: this.cashier, customer: name.trim() ? { name: name.trim() } : {} };
  }

  #earlierReceipt(sale: string, error: unknown): Promise<Sold> {
    if (!(error instanceof SeamlineError && error.state === "confirmed")) throw error;
    return this.afterSale.receipt(sale);
  }

  /** It stays empty until the device has first received it. */
  #readCatalog(): Promise<void> {
    return this.handheld.inBackground("read the catalog", async () => {
      const catalog: Catalog = {};
      for (const { scope, item, title, price, closed, unlimited } of await this.#till.catalog({ timeout_ms: LOOK_WAIT_MS })) {
        if (scope === this.handheld.device.home && price !== null) catalog[item] = { title: title ?? item, price, closed, unlimited };
      }
      this.#catalog = catalog;
    });
  }

  async #followSeats(): Promise<void> {
    await this.afterSale.untilBooksAreHeld();
    for await (const rows of await this.handheld.device.liveSql("SELECT seat FROM seats WHERE item = ? AND valid", [STAGE.item])) {
      this.#soldSeats = new Set((rows as { seat: string }[]).map(({ seat }) => seat));
      this.handheld.onChange();
    }
  }

  async #followOrders(): Promise<void> {
    for await (const news of await this.#till.followOrders(DAY)) {
      this.#orderChanges++;
      await this.#clashes.hear(news);
      this.handheld.onChange();
    }
  }
}

/** The lines name no price, so the catalog's counts. Each seat has a line, so that a refusal says which one it is about. */
function offersOf({ seats, goods }: Choices): Offer[] {
  return [...seats.map((seat) => ({ item: STAGE.item, seats: [seat] })), ...Object.entries(goods).map(([item, count]) => ({ item, count }))];
}

/** The card takes the rest. */
function tendered(payment: Payment): Pick<SellOptions, "tender" | "tenders" | "tip"> {
  const tip = payment.tip > 0 ? { tip: payment.tip } : {};
  return payment.by === "split" ? { ...tip, tenders: [{ tender: "cash", amount: payment.cash }, { tender: "card" }] } : { ...tip, tender: payment.by };
}

function isOver(error: unknown): boolean {
  return error instanceof SeamlineError && (error.state === "lost" || error.state === "ended");
}
