/** What a till's screen and a gate's have in common. */

import { type TemplateResult, html, nothing } from "lit-html";
import type { Actions, HandheldScreen, TillScreen } from "../screens.js";

/** The second tap of a double tap comes within this time, and must not press whatever has appeared under the finger. */
const DOUBLE_TAP_MS = 600;
/** Longer than a handheld takes over any request. */
const ANSWER_WAIT_MS = 15_000;
const RETRY_INTERVAL_MS = 1000;

const pounds = new Intl.NumberFormat("en-GB", { style: "currency", currency: "GBP" });

export function money(pence: number): string {
  return pounds.format(pence / 100);
}

/** An item that has left the catalog goes by its name. */
export function titleOf(catalog: TillScreen["catalog"], item: string): string {
  return catalog[item]?.title ?? item;
}

/** Draws the page again, after a change to something that only the page knows. */
export function redraw(): void {
  dispatchEvent(new Event("redraw"));
}

/** Says when a screen has changed so lately that its buttons must be disabled. */
export class TapGuard {
  #timer?: ReturnType<typeof setTimeout>;

  get isUp(): boolean {
    return this.#timer !== undefined;
  }

  raise(): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(() => {
      this.#timer = undefined;
      redraw();
    }, DOUBLE_TAP_MS);
  }
}

/** Makes a screen's buttons. Each tap makes a change, and shows it. */
export class Taps {
  readonly guard = new TapGuard();

  constructor(private readonly beforeEach: () => unknown) {}

  handler(change: () => unknown): () => void {
    return () => {
      this.beforeEach();
      change();
      redraw();
    };
  }

  button(label: string, change: () => unknown, style = ""): TemplateResult {
    return html`<button class=${style} ?disabled=${this.guard.isUp} @click=${this.handler(change)}>${label}</button>`;
  }
}

/** It begins with the time, so sales that are named by it sort in the order of their making. */
export function requestId(): string {
  return [Date.now(), ...crypto.getRandomValues(new Uint32Array(2))].map((number) => number.toString(36)).join("");
}

/** The handheld's own answer, that it did not do what it was asked. After any other error, it may have. */
class Declined extends Error {}

export async function ask<A extends keyof Actions>(id: string, action: A, request: Parameters<Actions[A]>[0]): Promise<ReturnType<Actions[A]>> {
  const headers = { "content-type": "application/json" };
  const signal = AbortSignal.timeout(ANSWER_WAIT_MS);
  const response = await fetch(`/${id}/${action}`, { method: "POST", headers, body: JSON.stringify(request), signal });
  if (!response.ok) throw new (response.status === 400 ? Declined : Error)(await response.text());
  return response.json();
}

/** Sends a request until the handheld answers. The request must be safe to repeat. */
export async function insist<A extends keyof Actions>(id: string, action: A, request: Parameters<Actions[A]>[0]): Promise<ReturnType<Actions[A]>> {
  for (;;) {
    try {
      return await ask(id, action, request);
    } catch (error) {
      if (error instanceof Declined) throw error;
      await new Promise((wake) => setTimeout(wake, RETRY_INTERVAL_MS));
    }
  }
}

export function frame(screen: HandheldScreen, subtitle: string, body: TemplateResult): TemplateResult {
  const { id, title, isWifiOn, isOnline, neighbours, unsent, trouble } = screen;
  const saved = unsent > 0 ? `${unsent} saved here, to send` : isOnline ? "all sent" : "nothing to send";
  const link = isOnline ? "Online" : trouble?.isBarred ? "Barred" : !isWifiOn ? "Offline" : neighbours > 0 ? "No uplink" : "Connecting";
  const company = neighbours === 0 ? "" : ` · ${neighbours} ${neighbours === 1 ? "neighbour" : "neighbours"}`;
  return html`<section id=${id} class="handheld ${isOnline ? "" : "offline"}" aria-label=${title}>
    <header>
      <div>
        <h2><a href="?only=${id}">${title}</a></h2>
        <p>${subtitle}</p>
      </div>
      <button class="wifi" role="switch" aria-checked=${isWifiOn} @click=${() => ask(id, "wifi", { isOn: !isWifiOn })}>Wi-Fi<i></i></button>
    </header>
    <p class="link"><b>${link}</b> · ${saved}${company}</p>
    ${trouble ? html`<p class="flag trouble" role="alert">${trouble.message}</p>` : nothing}
    ${body}
  </section>`;
}
