/** A tip, and a payment that is part cash and part card. */

import { type TemplateResult, html, nothing } from "lit-html";
import type { Tendered } from "seamline/browser";
import type { Payment } from "../screens.js";
import { type Taps, money, redraw } from "./handheld.js";

const TIP_PERCENTS = [5, 10, 15];

export function cardAmount(total: number, payment: Payment): number {
  return total + payment.tip - (payment.by === "split" ? payment.cash : 0);
}

export function describePayment(total: number, payment: Payment): string {
  const paid = payment.by === "split" ? `${money(payment.cash)} cash + ${money(cardAmount(total, payment))} card` : `${money(total + payment.tip)} ${payment.by}`;
  return payment.tip > 0 ? `${paid}, with a ${money(payment.tip)} tip` : paid;
}

export function tipOf(tenders: Tendered[]): number {
  return tenders.reduce((sum, { tip }) => sum + tip, 0);
}

export function describeTenders(tenders: Tendered[]): string {
  const paid = tenders.map(({ tender, amount }) => `${money(amount)} ${tender}`.trim()).join(" + ") || money(0);
  return tipOf(tenders) > 0 ? `${paid}, with a ${money(tipOf(tenders))} tip` : paid;
}

/** As a field shows it. */
function typedAs(pence: number): string {
  return pence > 0 ? (pence / 100).toFixed(2) : "";
}

/** In pence. Null if it is no sum of money. */
function parseMoney(text: string): number | null {
  const [isSum, pounds, pence = ""] = /^£?(\d{0,4})(?:[.,](\d{0,2}))?$/.exec(text.trim()) ?? [];
  return isSum === undefined ? null : Number(pounds) * 100 + Number(pence.padEnd(2, "0"));
}

export class PaymentPage {
  #typed = { tip: "", cash: "" };

  constructor(private readonly taps: Taps) {}

  fill(payment?: Payment): void {
    this.#typed = { tip: typedAs(payment?.tip ?? 0), cash: typedAs(payment?.by === "split" ? payment.cash : 0) };
  }

  draw(total: number, pay: (payment: Payment) => void, back: () => void, notice: unknown): TemplateResult {
    const [tip, cash] = [parseMoney(this.#typed.tip), parseMoney(this.#typed.cash)];
    const due = total + (tip ?? 0);
    const rest = due - (cash ?? 0);
    const mistake =
      tip === null || cash === null ? "Type an amount such as 12.50."
      : rest > 0 && cash > total ? `The tip goes on the card, so take at most ${money(total)} in cash, or all of it.`
      : "";
    const payment: Payment = rest <= 0 ? { by: "cash", tip: tip ?? 0 } : cash ? { by: "split", cash, tip: tip ?? 0 } : { by: "card", tip: tip ?? 0 };
    const suggest = (label: string, pence: number): TemplateResult => {
      const choose = this.taps.handler(() => (this.#typed.tip = typedAs(pence)));
      return html`<button aria-pressed=${tip === pence} ?disabled=${this.taps.guard.isUp} @click=${choose}>${label}</button>`;
    };
    const sum = (label: string, pence: number, style = ""): TemplateResult => html`<p class="sum ${style}"><span>${label}</span><b>${money(pence)}</b></p>`;
    return html`${notice}${sum("Basket", total)}
      <div class="pair tips">${suggest("No tip", 0)}${TIP_PERCENTS.map((percent) => suggest(`${percent}%`, Math.round((total * percent) / 100)))}</div>
      ${this.#field("Tip", "tip")} ${sum("To pay", due, "due")} ${this.#field("Cash given", "cash")}
      ${mistake ? html`<p class="notice" role="alert">${mistake}</p>` : rest > 0 ? sum("On the card", rest, "due") : rest < 0 ? sum("Change", -rest, "due") : nothing}
      <div class="pair last">
        ${this.taps.button("Back", back)}
        <button class="primary" ?disabled=${mistake !== "" || this.taps.guard.isUp} @click=${this.taps.handler(() => pay(payment))}>Take payment</button>
      </div>`;
  }

  #field(label: string, name: "tip" | "cash"): TemplateResult {
    const typed = ({ target }: { target: HTMLInputElement }): void => {
      this.#typed[name] = target.value;
      redraw();
    };
    return html`<label class="sum"><span>${label}</span><input aria-label=${label} inputmode="decimal" placeholder="0.00" maxlength="8" .value=${this.#typed[name]} @input=${typed} /></label>`;
  }
}
