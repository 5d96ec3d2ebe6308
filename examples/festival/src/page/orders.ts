/** The way back to a sale: the latest orders, a search, and one order with its tickets. */

import { type TemplateResult, html, nothing } from "lit-html";
import type { Order } from "seamline";
import { each } from "../places.js";
import type { Actions, TicketName, TillScreen } from "../screens.js";
import { type Taps, ask, money, redraw, titleOf } from "./handheld.js";

export interface OrderActions {
  reprint(ticket: TicketName): unknown;
  transfer(ticket: TicketName, name: string): unknown;
  refund(total: number): unknown;
  close(): unknown;
}

export class OrdersPage {
  #text = "";
  #found: ReturnType<Actions["find"]> | string = "Searching";
  #newHolder = "";

  constructor(
    private readonly till: string,
    private readonly taps: Taps,
  ) {}

  async search(text = this.#text): Promise<void> {
    this.#text = text;
    this.#newHolder = "";
    const found = await ask(this.till, "find", { text }).catch((error: Error) => error.message);
    // Answers can overtake each other.
    if (text === this.#text) this.#found = found;
    redraw();
  }

  drawList(catalog: TillScreen["catalog"], open: (sale: string) => unknown): TemplateResult {
    const typed = ({ target }: { target: HTMLInputElement }) => this.search(target.value);
    const row = (order: Order) => {
      const valid = unitsOf(order, catalog).map(({ what }) => what);
      return html`<li><button @click=${this.taps.handler(() => open(order.sale))}>
        <b>${order.customer.name ?? "No name"}</b><small>${valid.join(", ") || "Refunded"}</small>
      </button></li>`;
    };
    const found = this.#found;
    const hint = typeof found === "string" ? found : found.more ? "There are more. Type a name, a seat or an id." : found.orders.length > 0 ? "" : "No order matches.";
    return html`<input type="search" aria-label="Find an order" placeholder="A name, a seat or a ticket's id" maxlength="100" .value=${this.#text} @input=${typed} />
      <ul class="orders">${typeof found === "string" ? nothing : found.orders.map(row)}</ul>
      <p class="hint">${hint}</p>`;
  }

  drawOrder(catalog: TillScreen["catalog"], order: Order, actions: OrderActions, notice: unknown): TemplateResult {
    const units = unitsOf(order, catalog);
    const total = units.reduce((sum, { line }) => sum + line.price, 0);
    const named = ({ target }: { target: HTMLInputElement }) => (this.#newHolder = target.value);
    const unit = ({ line, place, what }: (typeof units)[number]) => {
      const ticket = { sale: order.sale, line: line.line, place };
      const reprint = this.taps.button("Reprint", () => actions.reprint(ticket), "quiet");
      const transfer = this.taps.button("Transfer", () => actions.transfer(ticket, this.#newHolder.trim()), "quiet");
      return html`<li><span>${what}<small>${line.holder?.name}</small></span>${line.admits ? [reprint, transfer] : nothing}</li>`;
    };
    return html`<p class="confirmed">${order.customer.name ?? "No name"} · ${units.length > 0 ? money(total) : "refunded"}</p>
      <ul class="queue">${units.map(unit)}</ul>
      ${units.some(({ line }) => line.admits)
        ? html`<input aria-label="New holder" placeholder="To transfer: the new holder's name" maxlength="100" .value=${this.#newHolder} @input=${named} />`
        : nothing}
      ${notice}
      <div class="pair last">
        ${units.length > 0 ? this.taps.button("Refund", () => actions.refund(total)) : nothing}
        ${this.taps.button("Back", actions.close, "primary")}
      </div>`;
  }
}

/** Each unit of an order that has not been refunded or passed on. */
function unitsOf({ lines }: Order, catalog: TillScreen["catalog"]): { line: Order["lines"][number]; place: number; what: string }[] {
  const units = lines.flatMap((line) =>
    each(line.places).map((place, index) => ({ line, place, what: `${titleOf(catalog, line.item)} ${line.seats[index] ?? ""}`.trim() })),
  );
  return units.filter(({ line, place }) => !each(line.ended_places).includes(place));
}
