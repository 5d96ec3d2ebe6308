/** Where a basket is made up: the seat map and the goods, with the catalog's titles and prices. */

import { type TemplateResult, html, nothing } from "lit-html";
import { ROWS, STAGE } from "../programme.js";
import type { Basket, TillScreen } from "../screens.js";
import { type Taps, money, redraw, requestId } from "./handheld.js";

export type Choices = Pick<Basket, "seats" | "goods" | "name">;

export class Counter {
  #basket: Choices = emptyBasket();

  constructor(
    private readonly taps: Taps,
    private readonly pay: (basket: Basket) => void,
    private readonly change: (choices: Choices) => void,
  ) {}

  get choices(): Choices {
    return this.#basket;
  }

  fill(basket: Choices = emptyBasket()): void {
    this.#basket = structuredClone(basket);
  }

  draw(screen: TillScreen, notice: unknown): TemplateResult {
    const { seats, name } = this.#basket;
    // An item that has left the catalog leaves the basket too.
    const goods = Object.fromEntries(Object.entries(this.#basket.goods).filter(([item]) => item in screen.catalog));
    const stage = screen.catalog[STAGE.item];
    if (!stage) return html`<p class="prompt">Waiting for the catalog.</p>`;
    const lines = Object.entries(goods).map(([item, count]) => ({ count, ...screen.catalog[item]! }));
    const total = lines.reduce((sum, { count, price }) => sum + count * price, seats.length * stage.price);
    const chosen = [...seats, ...lines.map(({ count, title }) => `${count} × ${title}`)];
    const pay = (tender: Basket["tender"], label: string) => {
      const tap = this.taps.handler(() => this.pay({ ...this.#basket, goods, id: requestId(), tender }));
      return html`<button class="primary" ?disabled=${chosen.length === 0 || this.taps.guard.isUp} @click=${tap}>${label}</button>`;
    };
    const named = ({ target }: { target: HTMLInputElement }) => {
      this.#choose({ name: target.value });
      redraw();
    };
    return html`<div class="stage">${stage.title} · ${stage.closed ? "closed" : money(stage.price)}</div>
      <div class="seats">${ROWS.map((row) => html`<span>${parseInt(row[0]!)}</span>${row.map((seat) => this.#seat(screen, seat))}`)}</div>
      <p class="legend"><span class="held">Held here</span><span class="free">Free</span><span class="out">Not here</span><span class="sold">Sold</span></p>
      <div class="goods">${Object.keys(screen.goods).map((item) => this.#good(screen, item))}</div>
      ${notice}
      <div class="basket">
        <span>${chosen.join(", ") || "Tap a seat or an item"}</span>
        ${chosen.length > 0 ? html`<button class="quiet" @click=${this.taps.handler(() => this.#choose(emptyBasket()))}>Clear</button>` : nothing}
        <b>${money(total)}</b>
      </div>
      <div class="pair">
        <input aria-label="Customer's name" placeholder="Name" maxlength="100" autocomplete="off" .value=${name} @input=${named} />
        ${pay("cash", "Cash")}${pay("card", "Card")}
      </div>`;
  }

  #choose(changes: Partial<Choices>): void {
    this.change({ ...this.#basket, ...changes });
  }

  #seat(screen: TillScreen, seat: string): TemplateResult {
    const { seats } = this.#basket;
    const state = screen.seats[seat]!;
    const isChosen = seats.includes(seat);
    const isGrey = (state === "sold" || state === "out") && !isChosen;
    const toggle = this.taps.handler(() => this.#choose({ seats: isChosen ? seats.filter((other) => other !== seat) : [...seats, seat] }));
    return html`<button class=${state} aria-label=${seat} aria-pressed=${isChosen} ?disabled=${isGrey} @click=${toggle}>${seat.at(-1)}</button>`;
  }

  #good(screen: TillScreen, item: string): TemplateResult {
    const { title, price, closed, unlimited } = screen.catalog[item]!;
    const { held, availability } = screen.goods[item]!;
    const chosen = this.#basket.goods[item] ?? 0;
    const isGrey = availability === "out" || (!screen.isOnline && !unlimited && chosen >= held);
    return html`<button ?disabled=${isGrey} @click=${this.taps.handler(() => this.#choose({ goods: { ...this.#basket.goods, [item]: chosen + 1 } }))}>
      <b>${title}</b>${money(price)}<small>${closed ? "closed" : unlimited ? "no limit" : availability === "out" ? "none now" : `${held} held here`}</small>
    </button>`;
  }
}

function emptyBasket(): Choices {
  return { seats: [], goods: {}, name: "" };
}
