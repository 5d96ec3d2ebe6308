/** A till's screen: the seat map and goods, the receipt with its tickets, and the takings. */

import { type TemplateResult, html, nothing, svg } from "lit-html";
import type { Code, Refusal, Takings } from "seamline";
import { encode } from "uqr";
import { GOODS, ROWS, STAGE, labelOf } from "../programme.js";
import type { Basket, TillScreen } from "../screens.js";
import { TapGuard, ask, frame, insist, money, redraw } from "./handheld.js";
import { type Paid, type Step, requestId, saveStep, savedStep } from "./till-steps.js";

const REFUSALS: Partial<Record<Refusal, string>> = {
  sold_out: "That has sold out.",
  seat_taken: "That seat has just been sold.",
  none_now: "None just now. It will light up if some comes back.",
  offline: "This till does not hold that, and has no network.",
  unavailable: "No answer in time. Please try again.",
};

export class TillPage {
  #tab: "sell" | "takings" = "sell";
  #basket = emptyBasket();
  #notice = "";
  #step: Step = { at: "counter" };
  readonly #guard = new TapGuard();

  constructor(private readonly id: string) {
    this.#go(savedStep(id));
  }

  draw(screen: TillScreen): TemplateResult {
    const tab = (name: "sell" | "takings", label: string) =>
      html`<button role="tab" aria-selected=${this.#tab === name} @click=${this.#then(() => (this.#tab = name))}>${label}</button>`;
    const body = this.#tab === "takings" ? takings(screen) : this.#serving(screen);
    return frame(screen, `Till · ${screen.cashier}`, html`${body}<nav role="tablist">${tab("sell", "Sell")}${tab("takings", "Takings")}</nav>`);
  }

  #serving(screen: TillScreen): TemplateResult {
    const step = this.#step;
    switch (step.at) {
      case "counter":
        return screen.trouble?.isBarred ? html`<div class="body"></div>` : this.#counter(screen);
      case "selling":
      case "refunding":
        return html`<div class="body"><p class="prompt">One moment. Do not ring it up again.</p></div>`;
      case "receipt":
        return this.#printed(step.paid);
      case "asking":
        return html`<div class="body">
          <p class="prompt">Refund ${money(step.paid.total)} ${step.paid.tender}?</p>
          ${step.warning ? html`<p class="notice" role="alert">${step.warning}</p>` : nothing}
          <div class="pair">
            ${this.#button("Keep the sale", () => this.#go({ at: "receipt", paid: step.paid }))}
            ${this.#button("Yes, refund", () => this.#go({ at: "refunding", paid: step.paid, id: requestId() }), "primary")}
          </div>
        </div>`;
      case "refunded":
        return html`<div class="body">
          <p class="prompt" role="alert">${step.advice}</p>
          <div class="pair">${this.#button("Next", () => this.#go({ at: "counter" }), "primary")}</div>
        </div>`;
    }
  }

  #button(label: string, act: () => unknown, style = ""): TemplateResult {
    return html`<button class=${style} ?disabled=${this.#guard.isUp} @click=${this.#then(act)}>${label}</button>`;
  }

  #counter(screen: TillScreen): TemplateResult {
    const { seats, goods } = this.#basket;
    const total = seats.length * STAGE.price + GOODS.reduce((sum, { item, price }) => sum + (goods[item] ?? 0) * price, 0);
    const chosen = [...seats, ...Object.entries(goods).map(([item, count]) => `${count} × ${labelOf(item)}`)];
    const sell = (tender: Basket["tender"]) => this.#go({ at: "selling", basket: { id: requestId(), seats, goods, tender } });
    const pay = (tender: Basket["tender"], label: string) =>
      html`<button class="primary" ?disabled=${total === 0} @click=${this.#then(() => sell(tender))}>${label}</button>`;
    return html`<div class="body">
      <div class="stage">${STAGE.label} · ${money(STAGE.price)}</div>
      <div class="seats">${ROWS.map((row) => html`<span>${parseInt(row[0]!)}</span>${row.map((seat) => this.#seat(screen, seat))}`)}</div>
      <p class="legend"><span class="held">Held here</span><span class="free">Free</span><span class="out">Not now</span><span class="sold">Sold</span></p>
      <div class="goods">${GOODS.map((good) => this.#good(screen, good))}</div>
      ${this.#notice ? html`<p class="notice" role="alert">${this.#notice}</p>` : nothing}
      <div class="basket">
        <span>${chosen.join(", ") || "Tap a seat or an item"}</span>
        ${total > 0 ? html`<button class="quiet" @click=${this.#then(() => (this.#basket = emptyBasket()))}>Clear</button>` : nothing}
        <b>${money(total)}</b>
      </div>
      <div class="pair">${pay("cash", "Cash")}${pay("card", "Card")}</div>
    </div>`;
  }

  #seat(screen: TillScreen, seat: string): TemplateResult {
    const { seats } = this.#basket;
    const state = screen.seats[seat]!;
    const isChosen = seats.includes(seat);
    const isGrey = (state === "sold" || state === "out") && !isChosen;
    const toggle = this.#then(() => (this.#basket.seats = isChosen ? seats.filter((other) => other !== seat) : [...seats, seat]));
    return html`<button class=${state} aria-label=${seat} aria-pressed=${isChosen} ?disabled=${isGrey} @click=${toggle}>${seat.at(-1)}</button>`;
  }

  #good(screen: TillScreen, { item, label, price }: (typeof GOODS)[number]): TemplateResult {
    const { held, availability } = screen.goods[item]!;
    const chosen = this.#basket.goods[item] ?? 0;
    const isGrey = availability === "out" || (!screen.isOnline && chosen >= held);
    return html`<button ?disabled=${isGrey} @click=${this.#then(() => (this.#basket.goods[item] = chosen + 1))}>
      <b>${label}</b>${money(price)}<small>${availability === "out" ? "none now" : `${held} held here`}</small>
    </button>`;
  }

  #printed(receipt: Paid): TemplateResult {
    return html`<div class="body">
      <p class="confirmed">Confirmed · ${money(receipt.total)} ${receipt.tender}</p>
      <div class="tickets">
        ${receipt.codes?.map((code) => ticket(receipt.sale, code))}
        ${receipt.codes_error ? html`<p class="notice" role="alert">No ticket could be printed: ${receipt.codes_error.message}</p>` : nothing}
        ${receipt.lines.map((line) => (line.admits ? nothing : html`<p class="handover">Hand over ${line.count} × ${labelOf(line.item)}</p>`))}
      </div>
      ${this.#notice ? html`<p class="notice" role="alert">${this.#notice}</p>` : nothing}
      <div class="pair">
        ${this.#button("Refund", () => this.#askToRefund(receipt))}
        ${this.#button("Print", () => print())}
        ${this.#button("Next", () => this.#go({ at: "counter" }), "primary")}
      </div>
    </div>`;
  }

  #go(step: Step): void {
    saveStep(this.id, step);
    this.#step = step;
    this.#guard.raise();
    if (step.at === "selling") void this.#await(this.#sell(step.basket), { at: "counter" });
    if (step.at === "refunding") void this.#await(this.#refund(step.paid, step.id), { at: "receipt", paid: step.paid });
    redraw();
  }

  /** Goes to the step that a request leads to, or back with a notice if the handheld declines. */
  async #await(next: Promise<Step>, back: Step): Promise<void> {
    const declined = (error: Error) => {
      this.#notice = error.message;
      return back;
    };
    this.#go(await next.catch(declined));
  }

  async #sell(basket: Basket): Promise<Step> {
    const answer = await insist(this.id, "sell", basket);
    this.#basket = emptyBasket();
    if (answer.outcome === "confirmed") return { at: "receipt", paid: { ...answer, tender: basket.tender } };
    this.#notice = `No sale. ${REFUSALS[answer.reason] ?? answer.reason}`;
    return { at: "counter" };
  }

  async #askToRefund(paid: Paid): Promise<void> {
    const step = this.#step;
    const used = paid.lines.some((line) => line.admits) ? await ask(this.id, "used", { sale: paid.sale }).catch(() => null) : 0;
    const warning =
      used === null ? "This till cannot find out just now whether the tickets have been used."
      : used > 0 ? `${used === 1 ? "A ticket has" : `${used} tickets have`} already been used to get in.`
      : "";
    // The cashier may have moved on meanwhile.
    if (this.#step === step) this.#go({ at: "asking", paid, warning });
  }

  async #refund({ sale, tender }: Paid, id: string): Promise<Step> {
    const { total, isEarlier } = await insist(this.id, "refund", { id, sale, tender });
    const advice = isEarlier
      ? `This sale had already been refunded. Give back ${money(total)} only if nobody has.`
      : `Refunded. Give back ${money(total)}.`;
    return { at: "refunded", advice };
  }

  /** A tap's handler: it makes a change, and shows it. */
  #then(change: () => unknown): () => void {
    return () => {
      this.#notice = "";
      change();
      redraw();
    };
  }
}

function emptyBasket(): Pick<Basket, "seats" | "goods"> {
  return { seats: [], goods: {} };
}

function ticket(sale: string, { code, item, seat, days }: Code): TemplateResult {
  const { data, size } = encode(code, { ecc: "M", border: 4 });
  const path = data.flatMap((row, y) => row.map((isDark, x) => (isDark ? `M${x} ${y}h1v1h-1z` : ""))).join("");
  return html`<article class="ticket">
    <div><small>Brightwater · ${days.join(", ")}</small><b>${labelOf(item)}</b></div>
    <strong>${seat ?? "Admit 1"}</strong>
    <svg role="img" aria-label="QR code" viewBox="0 0 ${size} ${size}" shape-rendering="crispEdges">${svg`<path d=${path} />`}</svg>
    <code>${sale}</code>
  </article>`;
}

function takings({ id, own, site }: TillScreen): TemplateResult {
  const table = (title: string, source: string, { total, takings }: Takings) =>
    html`<table aria-label=${title}>
      <caption><span>${title}<small>${source}</small></span><b>${money(total)}</b></caption>
      ${takings.map((row) => html`<tr><td>${row.cashier}</td><td>${row.tender}</td><td>${row.payments} ×</td><td>${money(row.total)}</td></tr>`)}
    </table>`;
  const atServers = site?.takings.reduce((sum, row) => sum + (row.till === id ? row.total : 0), 0);
  return html`<div class="body">
    ${table("This till", "from its own disk", own)}
    ${site ? table("Whole site", "from the servers", site) : html`<p class="hint">The whole site's takings need a network.</p>`}
    ${atServers === undefined
      ? nothing
      : atServers === own.total
        ? html`<p class="confirmed">The servers' figure for this till matches</p>`
        : html`<p class="notice">The servers have ${money(atServers)} for this till so far.</p>`}
  </div>`;
}
