/** What a till's screen and a gate's have in common. */

import { type TemplateResult, html } from "lit-html";
import type { Actions, HandheldScreen } from "../screens.js";

const pounds = new Intl.NumberFormat("en-GB", { style: "currency", currency: "GBP" });

export function money(pence: number): string {
  return pounds.format(pence / 100);
}

/** Draws the page again, after a change to something that only the page knows. */
export function redraw(): void {
  dispatchEvent(new Event("redraw"));
}

export async function ask<A extends keyof Actions>(id: string, action: A, request: Parameters<Actions[A]>[0]): Promise<ReturnType<Actions[A]>> {
  const headers = { "content-type": "application/json" };
  const response = await fetch(`/${id}/${action}`, { method: "POST", headers, body: JSON.stringify(request) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

export function frame(screen: HandheldScreen, subtitle: string, body: TemplateResult): TemplateResult {
  const { id, title, isWifiOn, isOnline, unsent } = screen;
  const saved = unsent > 0 ? `${unsent} saved here, to send` : isOnline ? "all sent" : "nothing to send";
  return html`<section class="handheld ${isOnline ? "" : "offline"}" aria-label=${title}>
    <header>
      <div>
        <h2><a href="?only=${id}">${title}</a></h2>
        <p>${subtitle}</p>
      </div>
      <button class="wifi" role="switch" aria-checked=${isWifiOn} @click=${() => ask(id, "wifi", { isOn: !isWifiOn })}>Wi-Fi<i></i></button>
    </header>
    <p class="link"><b>${isOnline ? "Online" : isWifiOn ? "Connecting" : "Offline"}</b> · ${saved}</p>
    ${body}
  </section>`;
}
