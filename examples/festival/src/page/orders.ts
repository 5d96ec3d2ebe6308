/** The way back to a sale: the latest orders, a search, and one order with its tickets. */

import { type TemplateResult, html, nothing } from "lit-html";
import type { Order } from "seamline/browser";
import type { AfterSale } from "../handheld/after-sale.js";
import { type Unit, idOf, ordinalOf, validUnits } from "../places.js";
import type { Account, Catalog, Listed, Reversal, TicketName } from "../screens.js";
import { type Taps, clockTime, forStaff, money, redraw, titleOf } from "./handheld.js";
import { describeTenders } from "./payment.js";

export interface OrderActions {
  reprint(ticket: TicketName): unknown;
  transfer(ticket: TicketName, name: string): unknown;
  refund(part: Pick<Reversal, "place" | "what">): unknown;
  correct(): unknown;
  close(): unknown;
}

export class OrdersPage {
  #text = "";
  #found: { orders: Listed[]; more: boolean } | string = "Searching";
  #newHolder = "";

  constructor(
    private readonly afterSale: AfterSale,
    private readonly taps: Taps,
  ) {}

  async search(text = this.#text): Promise<void> {
    this.#text = text;
    this.#newHolder = "";
    const found = await this.afterSale.find(text).catch(forStaff);
    // Answers can overtake each other.
    if (text === this.#text) this.#found = found;
    redraw();
  }

  drawList(catalog: Catalog, open: (sale: string) => unknown): TemplateResult {
    const typed = ({ target }: { target: HTMLInputElement }) => this.search(target.value);
    const row = ({ sale, name, time_ms, lines }: Listed) => {
      // A line's seats include any that were refunded.
      const valid = lines.map(({ item, count, seats }) => (seats.length === count ? `${titleOf(catalog, item)} ${seats.join(" ")}` : `${count} × ${titleOf(catalog, item)}`));
      return html`<li><button @click=${this.taps.handler(() => open(sale))}>
        <b>${name ?? "No name"}</b><time>${time_ms === null ? "" : clockTime(time_ms)}</time><small>${valid.join(", ") || "Refunded or voided"}</small>
      </button></li>`;
    };
    const found = this.#found;
    const hint = typeof found === "string" ? found : found.more ? "There are more. Type a seat, an id, a time or a name." : found.orders.length > 0 ? "" : "No order matches.";
    return html`<input type="search" aria-label="Find an order" placeholder="Seat, id, time (14:05) or name" maxlength="100" .value=${this.#text} @input=${typed} />
      <ul class="orders">${typeof found === "string" ? nothing : found.orders.map(row)}</ul>
      <p class="hint">${hint}</p>`;
  }

  drawOrder(catalog: Catalog, order: Order, account: Account | undefined, actions: OrderActions, notice: unknown): TemplateResult {
    const units = validUnits(order);
    const total = units.reduce((sum, { worth }) => sum + worth, 0);
    const named = ({ target }: { target: HTMLInputElement }) => (this.#newHolder = target.value);
    const unit = ({ line, place, seat, worth }: Unit) => {
      const what = `${titleOf(catalog, line.item)} ${seat ?? ""}`.trim() + ordinalOf(place, order.lines);
      const ticket = { sale: order.sale, line: line.line, place };
      const reprint = this.taps.button("Reprint", () => actions.reprint(ticket), "quiet");
      const transfer = this.taps.button("Transfer", () => actions.transfer(ticket, this.#newHolder.trim()), "quiet");
      const refund = this.taps.button("Refund", () => actions.refund({ place, what }), "quiet");
      return html`<li><span>${what}<small>${line.holder?.name}</small></span><b>${money(worth)}</b><div>${line.admits ? [reprint, transfer] : nothing}${refund}</div></li>`;
    };
    return html`<p class="confirmed">${order.customer.name ?? "No name"} · ${units.length > 0 ? money(total) : "refunded or voided"}<small>${idOf(order.sale)}</small></p>
      ${account ? this.#payments(account, units.length > 0 && actions.correct) : nothing}
      <ul class="units">${units.map(unit)}</ul>
      ${units.some(({ line }) => line.admits)
        ? html`<input aria-label="New holder" placeholder="To transfer: the new holder's name" maxlength="100" .value=${this.#newHolder} @input=${named} />`
        : nothing}
      ${notice}
      <div class="pair last">
        ${units.length > 0 ? this.taps.button("Refund all", () => actions.refund({ what: "" })) : nothing}
        ${this.taps.button("Back", actions.close, "primary")}
      </div>`;
  }

  #payments({ paid, paidBack }: Account, correct: (() => unknown) | false): TemplateResult {
    return html`<p class="account">
      <span>Paid ${describeTenders(paid)}${paidBack.length > 0 ? html`<br />Paid back ${describeTenders(paidBack)}` : nothing}</span>
      ${correct ? this.taps.button("Change tender", correct, "quiet") : nothing}
    </p>`;
  }
}
