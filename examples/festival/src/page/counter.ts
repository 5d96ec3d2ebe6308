/** Where a basket is made up: the seat map and the goods, with the catalog's titles and prices. */

import { type TemplateResult, html, nothing } from "lit-html";
import { ROWS, STAGE } from "../programme.js";
import type { Choices, Tender, TillScreen } from "../screens.js";
import { type Taps, money, redraw } from "./handheld.js";

const NOTHING_HELD = "With no network this till sells only stock that it holds, and it holds none. Closing or reloading the page ends every hold.";

export interface CounterActions {
  change(choices: Choices): void;
  pay(choices: Choices, total: number, tender: Tender): void;
  /** Goes on to a tip, or a split payment. */
  tender(choices: Choices, total: number): void;
  hold(choices: Choices): void;
  handBack(): void;
}

export class Counter {
  #basket: Choices = emptyBasket();

  constructor(
    private readonly taps: Taps,
    private readonly actions: CounterActions,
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
    const choices = { ...this.#basket, goods };
    const button = (label: string, act: () => void, style: string): TemplateResult =>
      html`<button class=${style} ?disabled=${chosen.length === 0 || this.taps.guard.isUp} @click=${this.taps.handler(act)}>${label}</button>`;
    const named = ({ target }: { target: HTMLInputElement }) => {
      this.#choose({ name: target.value });
      redraw();
    };
    return html`<div class="stage">${stage.title} · ${stage.closed ? "closed" : money(stage.price)}</div>
      <div class="seats">${ROWS.map((row) => html`<span>${parseInt(row[0]!)}</span>${row.map((seat) => this.#seat(screen, seat))}`)}</div>
      <p class="legend"><span class="held">Held here</span><span class="free">Free</span><span class="out">Not here</span><span class="sold">Sold</span></p>
      <div class="goods">${Object.keys(screen.goods).map((item) => this.#good(screen, item))}</div>
      ${screen.held > 0 ? html`<p class="holding"><span>${screen.held} held here until this page is closed</span>${this.taps.button("Hand back", this.actions.handBack, "quiet")}</p>` : nothing}
      <div class="checkout">
        ${notice}
        ${screen.isOnline || screen.held > 0 ? nothing : html`<p class="reason">${NOTHING_HELD}</p>`}
        <div class="basket"><span>${chosen.join(", ") || "Tap a seat or an item"}</span><b>${money(total)}</b></div>
        <div class="pair extras">
          <input aria-label="Customer's name" placeholder="Name" maxlength="100" autocomplete="off" .value=${name} @input=${named} />
          ${screen.isPersistent && screen.isOnline ? button("Hold", () => this.actions.hold(choices), "quiet") : nothing}
          <button class="quiet" ?disabled=${chosen.length === 0} @click=${this.taps.handler(() => this.#choose(emptyBasket()))}>Clear</button>
        </div>
        <div class="pair">
          ${button("Tip or split", () => this.actions.tender(choices, total), "")}
          ${button("Cash", () => this.actions.pay(choices, total, "cash"), "primary")}${button("Card", () => this.actions.pay(choices, total, "card"), "primary")}
        </div>
      </div>`;
  }

  #choose(changes: Partial<Choices>): void {
    this.actions.change({ ...this.#basket, ...changes });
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
    return html`<button class=${held > 0 ? "held" : ""} ?disabled=${isGrey} @click=${this.taps.handler(() => this.#choose({ goods: { ...this.#basket.goods, [item]: chosen + 1 } }))}>
      <b>${title}</b>${money(price)}<small>${closed ? "closed" : unlimited ? "no limit" : held > 0 ? `${held} held here` : !screen.isOnline ? "not held" : availability === "out" ? "none now" : "in stock"}</small>
    </button>`;
  }
}

function emptyBasket(): Choices {
  return { seats: [], goods: {}, name: "" };
}
