/** A till's screen: its tabs, and what it shows at each of [its steps](./till-steps.ts). */

import { type TemplateResult, html, nothing, svg } from "lit-html";
import type { Code, Order } from "seamline";
import { encode } from "uqr";
import type { Basket, TillScreen } from "../screens.js";
import { type Choices, Counter } from "./counter.js";
import { Taps, ask, frame, money, redraw, requestId, titleOf } from "./handheld.js";
import { type OrderActions, OrdersPage } from "./orders.js";
import { takings } from "./takings.js";
import { type Paid, type Reversal, type Step, askToReverse, askToTransfer, carryOut, saveStep, savedStep } from "./till-steps.js";

const TABS = ["Sell", "Orders", "Takings"] as const;

export class TillPage {
  #tab: (typeof TABS)[number] = "Sell";
  #notice = "";
  #step: Step;
  #screen: TillScreen | undefined;
  readonly #taps = new Taps(() => (this.#notice = ""));
  readonly #counter = new Counter(this.#taps, (basket) => this.#go({ at: "selling", basket }), (choices) => this.#choose(choices));
  readonly #orders: OrdersPage;

  constructor(private readonly id: string) {
    this.#orders = new OrdersPage(id, this.#taps);
    this.#step = savedStep(id);
    this.#go(this.#step);
    addEventListener("storage", () => this.#catchUp());
    addEventListener("pageshow", ({ persisted }) => {
      // The page that was left may have been in the middle of a request.
      if (persisted && this.#catchUp()) this.#go(this.#step);
    });
  }

  draw(screen: TillScreen): TemplateResult {
    if (screen.orderChanges !== this.#screen?.orderChanges) void this.#reloadOrder();
    this.#screen = screen;
    const tab = (name: (typeof TABS)[number]) => {
      const choose = this.#taps.handler(() => {
        this.#tab = name;
        if (name === "Orders") void this.#orders.search();
      });
      // A customer is seen through to the end before another's order is opened.
      const isBusy = name === "Orders" && this.#tab !== name && this.#step.at !== "counter";
      return html`<button role="tab" aria-selected=${this.#tab === name} ?disabled=${isBusy} @click=${choose}>${name}</button>`;
    };
    const body = this.#tab === "Takings" ? takings(screen) : html`<div class="body">${this.#serving(screen)}</div>`;
    return frame(screen, `Till · ${screen.cashier}`, html`${body}<nav role="tablist">${TABS.map(tab)}</nav>`);
  }

  #serving(screen: TillScreen): unknown {
    const step = this.#step;
    const notice = this.#notice ? html`<p class="notice" role="alert">${this.#notice}</p>` : nothing;
    const goTo = (label: string, next: Step, style = "") => this.#taps.button(label, () => this.#go(next), style);
    switch (step.at) {
      case "counter":
        if (screen.trouble?.isBarred) return nothing;
        if (this.#tab === "Sell") return this.#counter.draw(screen, notice);
        return [notice, this.#orders.drawList(screen.catalog, (sale) => this.#goLater(ask(this.id, "order", { sale }).then((order) => ({ at: "order", order }))))];
      case "charging":
        return html`<p class="prompt">Charge ${money(step.reservation.total)} to the card
            <small>Set aside until ${new Date(step.reservation.expires_ms).toLocaleTimeString("en-GB", { timeStyle: "short" })}</small></p>
          ${Date.now() > step.reservation.expires_ms ? html`<p class="notice" role="alert">That time is over. Do not charge the card.</p>` : nothing}
          <h3>What does the card terminal say?</h3>
          <div class="pair">${goTo("Declined", { ...step, at: "cancelling" })}${goTo("Approved", { ...step, at: "confirming" }, "primary")}</div>`;
      case "receipt":
        return this.#receipt(step.paid, screen.catalog, notice);
      case "order":
        return this.#orders.drawOrder(screen.catalog, step.order, this.#actionsOn(step.order), notice);
      case "tickets":
        return html`<p class="confirmed">${step.title}</p>
          <div class="tickets">${tickets(step.sale, step.codes, screen.catalog)}</div>
          <div class="pair">${this.#taps.button("Print", () => printOnly(this.id))}${goTo("Next", { at: "counter" }, "primary")}</div>`;
      case "warning":
        return html`<p class="prompt" role="alert">${step.warning}</p>
          <div class="pair">${goTo("Keep it", { at: "order", order: step.order })}${goTo("Transfer anyway", { at: "transferring", order: step.order, handover: step.handover }, "primary")}</div>`;
      case "asking":
        return this.#question(step);
      case "advising":
        return html`<p class="prompt" role="alert">${step.advice}</p>${notice}<div class="pair">${goTo("Next", step.next, "primary")}</div>`;
      default:
        return html`<p class="prompt">One moment. Do not ring it up again.</p>`;
    }
  }

  #receipt({ sale, total, lines, codes, codes_error, basket: { tender } }: Paid, catalog: TillScreen["catalog"], notice: unknown): TemplateResult {
    const reverse = (kind: Reversal["kind"]) => () => this.#askToReverse({ kind, sale, total, tender });
    return html`<p class="confirmed">Confirmed · ${money(total)} ${tender}</p>
      ${lines.map((line) => (line.admits ? nothing : html`<p class="handover">Hand over ${line.count} × ${titleOf(catalog, line.item)}</p>`))}
      <div class="tickets">
        ${tickets(sale, codes ?? [], catalog)}
        ${codes_error ? html`<p class="notice" role="alert">No ticket could be printed: ${codes_error.message}</p>` : nothing}
      </div>
      ${notice}
      <div class="pair">
        ${this.#taps.button("Void", reverse("void"))}
        ${this.#taps.button("Refund", reverse("refund"))}
        ${this.#taps.button("Print", () => printOnly(this.id))}
        ${this.#taps.button("Next", () => this.#go({ at: "counter" }), "primary")}
      </div>`;
  }

  #question({ reversal, warning, back }: Step & { at: "asking" }): TemplateResult {
    const { kind, total, tender } = reversal;
    const agree = (label: string, tender: Basket["tender"]) =>
      this.#taps.button(label, () => this.#go({ at: "reversing", reversal: { ...reversal, tender }, id: requestId(), back }), "primary");
    return html`<p class="prompt">${kind === "void" ? "Void" : "Refund"} ${money(total)}${tender && ` ${tender}`}?</p>
      ${warning ? html`<p class="notice" role="alert">${warning}</p>` : nothing}
      <div class="pair">
        ${this.#taps.button("Keep the sale", () => this.#go(back))}
        ${tender ? agree(`Yes, ${kind}`, tender) : [agree("In cash", "cash"), agree("To card", "card")]}
      </div>`;
  }

  #actionsOn(order: Order): OrderActions {
    return {
      reprint: (ticket) => this.#goLater(ask(this.id, "reprint", ticket).then((printed) => ({ at: "tickets", title: "A copy", ...printed }))),
      transfer: (ticket, name) => {
        if (name) void this.#goLater(askToTransfer(this.id, order, { ...ticket, id: requestId(), name }));
        else this.#notice = "Type the new holder's name first.";
      },
      refund: (total) => this.#askToReverse({ kind: "refund", sale: order.sale, total, tender: null }),
      close: () => this.#go({ at: "counter" }),
    };
  }

  #askToReverse(reversal: Reversal): Promise<void> {
    return this.#goLater(askToReverse(this.id, reversal, this.#step));
  }

  /** Shows the saved step if another tab, or a page before the browser's Back, has moved on. Returns whether one has. */
  #catchUp(): boolean {
    const saved = savedStep(this.id);
    if (isSame(saved, this.#step)) return false;
    this.#step = saved;
    this.#notice = "";
    this.#counter.fill(saved.at === "counter" ? saved.basket : undefined);
    this.#taps.guard.raise();
    redraw();
    return true;
  }

  /** Every change passes here, so nothing that was chosen on a stale screen takes effect. Returns whether this one has. */
  #save(step: Step): boolean {
    if (this.#catchUp()) return false;
    if (step.at === "selling") this.#counter.fill();
    if (step.at === "counter" && step.basket) this.#counter.fill(step.basket);
    this.#step = step.at === "counter" ? { ...step, basket: this.#counter.choices } : step;
    saveStep(this.id, this.#step);
    return true;
  }

  #choose(basket: Choices): void {
    this.#save({ at: "counter", basket });
  }

  #go(step: Step, notice = ""): void {
    if (!this.#save(step)) return;
    this.#notice = notice;
    this.#taps.guard.raise();
    if (step.at === "counter" && this.#tab === "Orders") void this.#orders.search();
    void this.#reloadOrder();
    void carryOut(this.id, step, () => this.#screen?.catalog ?? {})?.then((outcome) => {
      // Another page may have had the same answer, and seen the customer through.
      if (isSame(this.#step, step)) this.#go(...outcome);
    });
    redraw();
  }

  /** Another till may have refunded or transferred the order that is open. */
  async #reloadOrder(): Promise<void> {
    const before = this.#step;
    if (before.at !== "order") return;
    const order = await ask(this.id, "order", { sale: before.order.sale }).catch(() => before.order);
    if (this.#step === before && !isSame(before, { at: "order", order })) this.#go({ at: "order", order });
  }

  /** Goes to a step that needs only a look at the handheld, unless the cashier has moved on meanwhile. */
  async #goLater(next: Promise<Step>): Promise<void> {
    const before = this.#step;
    try {
      const step = await next;
      if (this.#step === before) this.#go(step);
    } catch (error) {
      if (this.#step === before) this.#notice = (error as Error).message;
      redraw();
    }
  }
}

function isSame(one: Step, other: Step): boolean {
  return JSON.stringify(one) === JSON.stringify(other);
}

function printOnly(till: string): void {
  for (const handheld of document.querySelectorAll<HTMLElement>(".handheld")) handheld.toggleAttribute("data-unprinted", handheld.id !== till);
  print();
}

/** A phone has room for one, so each says how many there are. */
function tickets(sale: string, codes: Code[], catalog: TillScreen["catalog"]): TemplateResult[] {
  return codes.map((code, index) => ticket(sale, code, titleOf(catalog, code.item), codes.length > 1 ? ` · ${index + 1} of ${codes.length}` : ""));
}

function ticket(sale: string, { code, seat, days }: Code, title: string, ordinal: string): TemplateResult {
  const { data, size } = encode(code, { ecc: "M", border: 4 });
  const path = data.flatMap((row, y) => row.map((isDark, x) => (isDark ? `M${x} ${y}h1v1h-1z` : ""))).join("");
  return html`<article class="ticket">
    <div><small>Brightwater · ${days.join(", ")}${ordinal}</small><b>${title}</b></div>
    <strong>${seat ?? "Admit 1"}</strong>
    <svg role="img" aria-label="QR code" viewBox="0 0 ${size} ${size}" shape-rendering="crispEdges">${svg`<path d=${path} />`}</svg>
    <code>${sale}</code>
  </article>`;
}
