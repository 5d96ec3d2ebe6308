/** A till's screen: its tabs, and what it shows at each of [its steps](./till-steps.ts). */

import { type TemplateResult, html, nothing } from "lit-html";
import type { Code, Order } from "seamline/browser";
import type { BoxOffice } from "../handheld/till.js";
import { idOf, ordinalOf } from "../places.js";
import type { Catalog, Choices, Clash, Drawers, Payment, Printed, Reversal, Tender, TillScreen } from "../screens.js";
import { Counter } from "./counter.js";
import { Taps, clockTime, flag, forStaff, frame, money, redraw, requestId, titleOf } from "./handheld.js";
import { type OrderActions, OrdersPage } from "./orders.js";
import { PaymentPage, cardAmount, describePayment, describeTenders, tipOf } from "./payment.js";
import { qrCode } from "./qr.js";
import { joinQueue } from "./queue.js";
import { type SavedStep, withoutNames } from "./saved-step.js";
import { takings } from "./takings.js";
import { type Paid, type Person, type Step, abandon, askToCorrect, askToReverse, askToTransfer, carryOut, openOrder } from "./till-steps.js";

const TABS = ["Sell", "Orders", "Takings"] as const;
const TAKEOVER_WAIT_MS = 3000;

export class TillPage {
  #tab: (typeof TABS)[number] = "Sell";
  #notice = "";
  #step: Step;
  #screen: TillScreen | undefined;
  readonly #taps = new Taps(() => (this.#notice = ""));
  #drawers: Drawers | undefined;
  #isCounting = false;
  readonly #counter = new Counter(this.#taps, {
    change: (basket) => this.#save({ at: "counter", basket }),
    pay: (choices, total, by) => this.#pay(choices, total, { by, tip: 0 }),
    tender: (choices, total) => this.#go({ at: "tendering", choices, total }),
    hold: (choices) => this.#go({ at: "holding", choices }),
    handBack: () => this.#go({ at: "returning", choices: this.#counter.choices }),
  });
  readonly #payment = new PaymentPage(this.#taps);
  readonly #orders: OrdersPage;
  /** Resolves once the step is on disk. */
  #saving = Promise.resolve();

  constructor(
    private readonly office: BoxOffice,
    private readonly saved: SavedStep,
  ) {
    this.#orders = new OrdersPage(office.afterSale, this.#taps);
    this.#step = saved.step;
    this.#go(this.#step);
    addEventListener("storage", () => this.#catchUp());
    // A page that is leaving may get no time to hand back.
    addEventListener("beforeunload", (event) => {
      if (this.#screen?.held || this.#step.at === "charging") event.preventDefault();
    });
    addEventListener("pageshow", () => this.#catchUp());
  }

  draw(screen: TillScreen): TemplateResult {
    if (screen.orderChanges !== this.#screen?.orderChanges) void this.#reloadOrder();
    this.#screen = screen;
    const tab = (name: (typeof TABS)[number]) => {
      const choose = this.#taps.handler(() => {
        this.#tab = name;
        this.#drawers = undefined;
        if (name === "Orders") void this.#orders.search();
        void this.count();
      });
      // A customer is seen through to the end before another's order is opened.
      const isBusy = name === "Orders" && this.#tab !== name && this.#step.at !== "counter";
      return html`<button role="tab" aria-selected=${this.#tab === name} ?disabled=${isBusy} @click=${choose}>${name}</button>`;
    };
    const clashes = screen.clashes.map((clash) => flag(this.office.handheld.post.id, clash.id, ...describeClash(clash)));
    const counted = this.#drawers ? takings(this.#drawers) : html`<div class="body"><p class="prompt">Counting.</p></div>`;
    const body = this.#tab === "Takings" ? counted : html`<div class="body">${clashes}${this.#serving(screen)}</div>`;
    return frame(this.office.handheld, screen, `Till · ${this.office.cashier}`, html`${body}<nav role="tablist">${TABS.map(tab)}</nav>`);
  }

  /** Adds the takings up, if they are on show. */
  async count(): Promise<void> {
    if (this.#tab !== "Takings" || this.#isCounting) return;
    this.#isCounting = true;
    const drawers = await this.office.drawers().catch(() => this.#drawers);
    this.#isCounting = false;
    this.#drawers = this.#tab === "Takings" ? drawers : undefined;
    redraw();
  }

  #serving(screen: TillScreen): unknown {
    const step = this.#step;
    const notice = this.#notice ? html`<p class="notice" role="alert">${this.#notice}</p>` : nothing;
    const goTo = (label: string, next: Step, style = "") => this.#taps.button(label, () => this.#go(next), style);
    switch (step.at) {
      case "counter":
        if (screen.trouble?.isBarred) return nothing;
        if (this.#tab === "Sell") return this.#counter.draw(screen, notice);
        return [notice, this.#orders.drawList(screen.catalog, (sale) => this.#goLater(openOrder(this.office, sale)))];
      case "tendering":
        return this.#payment.draw(step.total, (payment) => this.#pay(step.choices, step.total, payment), () => this.#go(abandon(step.choices, step.declined)), notice);
      case "charging":
        return this.#charge(step, screen);
      case "receipt":
        return this.#receipt(step.paid, screen.catalog, notice);
      case "order":
        return this.#orders.drawOrder(screen.catalog, step.order, step.account, this.#actionsOn(step.order), notice);
      case "tickets":
        return html`<p class="confirmed">${step.transferredTo ? `Transferred to ${namesOf([step.transferredTo])}. The old ticket is void.` : "A copy"}</p>
          <div class="tickets">${tickets(step, screen.catalog)}</div>
          <div class="pair">${this.#taps.button("Print", () => print())}${goTo("Next", { at: "counter" }, "primary")}</div>`;
      case "warning":
        return html`<p class="prompt" role="alert">${step.warning}</p>
          <div class="pair">${goTo("Keep it", { at: "order", order: step.order })}${goTo("Transfer anyway", { at: "transferring", order: step.order, handover: step.handover }, "primary")}</div>`;
      case "retendering": {
        const correctTo = (label: string, tender: Tender) => goTo(label, { at: "correcting", sale: step.sale, tender, back: step.back }, "primary");
        return html`<p class="prompt">How was it really paid?<small>It was rung up as ${describeTenders(step.paid)}.</small></p>
          <div class="pair">${goTo("Back", step.back)}${correctTo("All in cash", "cash")}${correctTo("All by card", "card")}</div>`;
      }
      case "asking":
        return this.#question(step, screen);
      case "advising":
        return html`<p class="prompt" role="alert">${step.advice}</p>${notice}<div class="pair">${goTo("Next", step.next, "primary")}</div>`;
      default:
        return html`<p class="prompt">One moment. Do not ring it up again.
          ${screen.isOnline ? nothing : html`<small>This may have to wait for the network. Keep this page open.</small>`}</p>`;
    }
  }

  #pay(choices: Choices, total: number, payment: Payment): void {
    this.#go({ at: "selling", basket: { ...choices, id: requestId(), total, payment } });
  }

  #charge(step: Step & { at: "charging" | "confirming" | "cancelling" }, { reserved }: TillScreen): TemplateResult {
    const [{ sale, total, expires_ms }, { payment }] = [step.reservation, step.basket];
    const answer = (label: string, at: "confirming" | "cancelling", style = "") => this.#taps.button(label, () => this.#go({ ...step, at }), style);
    if (!reserved.includes(sale)) {
      return html`<p class="prompt" role="alert">Do not charge the card.<small>This basket is no longer set aside, so it may have been sold.</small></p>
        <h3>Has ${money(cardAmount(total, payment))} been charged already?</h3>
        <div class="pair">${answer("Declined, or not tried", "cancelling", "primary")}${answer("Approved", "confirming")}</div>`;
    }
    return html`<p class="prompt">Charge <strong>${money(cardAmount(total, payment))}</strong> to the card
        ${payment.by === "split" ? html`<span>and take ${money(payment.cash)} in cash</span>` : nothing}
        <small>Set aside until ${clockTime(expires_ms)}</small></p>
      ${Date.now() > expires_ms ? html`<p class="notice" role="alert">That time is over. Do not charge the card.</p>` : nothing}
      <h3>What does the card terminal say?</h3>
      <div class="pair">${answer("Declined", "cancelling")}${answer("Approved", "confirming", "primary")}</div>`;
  }

  #receipt({ sale, total, lines, codes, codes_error, basket: { payment } }: Paid, catalog: Catalog, notice: unknown): TemplateResult {
    const tender = payment.by === "split" ? null : payment.by;
    const reverse = (kind: Reversal["kind"]) => () => this.#askToReverse({ kind, sale, what: "", tender });
    return html`<p class="confirmed">Confirmed · ${describePayment(total, payment)}</p>
      ${lines.map((line) => (line.admits ? nothing : html`<p class="handover">Hand over ${line.count} × ${titleOf(catalog, line.item)}</p>`))}
      <div class="tickets">
        ${tickets({ sale, codes: codes ?? [], lines }, catalog)}
        ${codes_error ? html`<p class="notice" role="alert">No ticket could be printed: ${codes_error.message}</p>` : nothing}
      </div>
      ${notice}
      <div class="pair">
        ${this.#taps.button("Void", reverse("void"))}
        ${this.#taps.button("Refund", reverse("refund"))}
        ${this.#taps.button("Print", () => print())}
        ${this.#taps.button("Next", () => this.#go({ at: "counter" }), "primary")}
      </div>`;
  }

  #question({ reversal, paid = [], warning, holders, back }: Step & { at: "asking" }, { isOnline }: TillScreen): TemplateResult {
    const { kind, sale, what, total, tender } = reversal;
    const seats = kind === "void" && back.at === "receipt" ? back.paid.basket.seats : [];
    const seatsLost = `A void gives up ${seats.join(", ")}, ${isOnline ? "which any till can then sell" : "which this till cannot sell again until it is online"}.`;
    const tipKept = kind === "refund" && tipOf(paid) > 0 ? " A refund does not pay the tip back." : "";
    const correct = this.#taps.button("Change tender", () => this.#go({ at: "retendering", sale, paid, back }), "quiet");
    const warnings = `${warning} ${holders.length > 0 ? `This also voids what was transferred to ${namesOf(holders)}.` : ""}`.trim();
    const agree = (label: string, tender: Tender | null) =>
      this.#taps.button(label, () => this.#go({ at: "reversing", reversal: { ...reversal, tender }, back }), "primary");
    return html`<p class="prompt">${kind === "void" ? "Void" : "Refund"} ${money(total)}${tender && ` ${tender}`}?<small>${what}</small></p>
      ${warnings ? html`<p class="notice" role="alert">${warnings}</p>` : nothing}
      ${seats.length > 0 ? html`<p class="notice">${seatsLost}</p>` : nothing}
      ${paid.length > 0 ? html`<p class="account"><span>Paid ${describeTenders(paid)}.${tipKept}</span>${correct}</p>` : nothing}
      <div class="pair">
        ${this.#taps.button("Keep the sale", () => this.#go(back))}
        ${tender || kind === "void" ? agree(`Yes, ${kind}`, tender) : [agree("In cash", "cash"), agree("To card", "card")]}
      </div>`;
  }

  #actionsOn(order: Order): OrderActions {
    return {
      reprint: (ticket) => this.#goLater(this.office.afterSale.reprint(ticket).then((printed) => ({ at: "tickets", ...printed }))),
      transfer: (ticket, name) => {
        if (name) void this.#goLater(askToTransfer(this.office, order, { ...ticket, id: requestId(), name }));
        else this.#notice = "Type the new holder's name first.";
      },
      refund: (part) => this.#askToReverse({ ...part, kind: "refund", sale: order.sale, tender: null }),
      correct: () => this.#goLater(askToCorrect(this.office, order.sale, this.#step)),
      close: () => this.#go({ at: "counter" }),
    };
  }

  #askToReverse(reversal: Omit<Reversal, "total">): Promise<void> {
    return this.#goLater(askToReverse(this.office, reversal, this.#step));
  }

  /** Shows the saved step if another tab, or a page before the browser's Back, has moved on. Returns whether one has. */
  #catchUp(): boolean {
    const saved = this.saved.step;
    if (isSameStep(saved, this.#step)) return false;
    this.#step = saved;
    this.#notice = "";
    this.#counter.fill(saved.at === "counter" ? saved.basket : undefined);
    if (saved.at === "tendering") this.#payment.fill(saved.declined);
    this.#taps.guard.raise();
    void this.#reloadOrder();
    void this.office.handheld.onChange();
    // That tab may be closed before it has the answer.
    setTimeout(() => this.#step === saved && this.#carryOut(saved), TAKEOVER_WAIT_MS);
    redraw();
    return true;
  }

  /** Every change passes here, so nothing that was chosen on a stale screen takes effect. Returns whether this one has. */
  #save(step: Step): boolean {
    if (this.#catchUp()) return false;
    if (step.at === "selling" || step.at === "holding") this.#counter.fill();
    if (step.at === "tendering") this.#payment.fill(step.declined);
    if (step.at === "receipt" || step.at === "tickets") joinQueue(step.at === "receipt" ? step.paid : step);
    if (step.at === "counter" && step.basket) this.#counter.fill(step.basket);
    this.#step = step.at === "counter" ? { ...step, basket: this.#counter.choices } : step;
    this.#saving = this.saved.save(this.#step);
    return true;
  }

  #go(step: Step, notice = ""): void {
    if (!this.#save(step)) return;
    this.#notice = notice;
    this.#taps.guard.raise();
    if (step.at === "counter" && this.#tab === "Orders") void this.#orders.search();
    void this.#reloadOrder();
    void this.#carryOut(step);
    redraw();
  }

  async #carryOut(step: Step): Promise<void> {
    await this.#saving;
    const named = await this.saved.withName(step);
    // Another page may have finished meanwhile, and dropped the name.
    if (this.#catchUp() || !isSameStep(this.#step, step)) return;
    const outcome = await carryOut(this.office, named, () => this.#screen?.catalog ?? {});
    if (!outcome) return;
    // A receipt must not appear under a banner that still says that all is sent.
    await this.office.handheld.onChange();
    // Another page may have had the same answer, and seen the customer through.
    if (isSameStep(this.#step, step)) this.#go(...outcome);
  }

  /** Another till may have refunded or transferred the order that is open. */
  async #reloadOrder(): Promise<void> {
    const before = this.#step;
    if (before.at !== "order") return;
    const now = await openOrder(this.office, before.order.sale).catch(() => before);
    if (this.#step === before && JSON.stringify(now) !== JSON.stringify(before)) this.#go(now, this.#notice);
  }

  /** Goes to a step that needs only a look at the handheld, unless the cashier has moved on meanwhile. */
  async #goLater(next: Promise<Step>): Promise<void> {
    const before = this.#step;
    try {
      const step = await next;
      if (this.#step === before) this.#go(step);
    } catch (error) {
      if (this.#step === before) this.#notice = forStaff(error);
      redraw();
    }
  }
}

function isSameStep(one: Step, other: Step): boolean {
  return JSON.stringify(withoutNames(one)) === JSON.stringify(withoutNames(other));
}

/** After a reload the step has none. */
function namesOf(people: Person[]): string {
  return people.flatMap(({ name }) => name || []).join(", ") || "somebody else";
}

function describeClash(clash: Clash): [headline: string, text: string] {
  const order = `Order ${idOf(clash.sale)}`;
  if (clash.kind === "refund") return ["Refunded twice", `${order} was paid back ${money(clash.overpaid)} too much. Tell the office.`];
  return ["Transferred twice", `${order} had one ticket passed on at two tills. The one for ${clash.holder ?? "one of its new holders"} will not admit.`];
}

/** A phone has room for one, so each says how many there are. A step that was saved before an update may lack the lines. */
function tickets({ sale, codes, lines = [] }: Printed, catalog: Catalog): TemplateResult[] {
  return codes.map((code) => ticket(sale, code, titleOf(catalog, code.item), ordinalOf(code.place, lines)));
}

function ticket(sale: string, { code, seat, days }: Code, title: string, ordinal: string): TemplateResult {
  return html`<article class="ticket">
    <div><small>Brightwater · ${days.join(", ")}${ordinal}</small><b>${title}</b></div>
    <strong>${seat ?? "Admit 1"}</strong>
    ${qrCode(code, "M")}
    <code>${idOf(sale)}</code>
  </article>`;
}
