/** What a till's screen and a gate's have in common. */

import { type TemplateResult, html, nothing } from "lit-html";
import { SeamlineError } from "seamline/browser";
import type { Handheld } from "../handheld/handheld.js";
import type { Catalog, HandheldScreen } from "../screens.js";

/** The second tap of a double tap comes within this time, and must not press whatever has appeared under the finger. */
const DOUBLE_TAP_MS = 600;
/** None is easily taken for another. */
const ID_LETTERS = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";

const pounds = new Intl.NumberFormat("en-GB", { style: "currency", currency: "GBP" });

export function money(pence: number): string {
  return pounds.format(pence / 100);
}

export function clockTime(at_ms: number): string {
  return new Date(at_ms).toLocaleTimeString("en-GB", { timeStyle: "short" });
}

/** An item that has left the catalog goes by its name. */
export function titleOf(catalog: Catalog, item: string): string {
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

/** Short enough to read out from a ticket. It is no counter, since a copy of this browser's profile would count alike. */
export function requestId(): string {
  return [...crypto.getRandomValues(new Uint8Array(12))].map((byte) => ID_LETTERS[byte % ID_LETTERS.length]).join("");
}

/** The library's messages are for a programmer, who finds them in the browser's log. */
export function forStaff(error: unknown, conflict = "That sale has changed. Open it again under Orders."): string {
  if (!(error instanceof SeamlineError)) return (error as Error).message;
  const words: Record<string, string> = {
    unavailable: "That needs the network. Try again once this handheld is online.",
    not_found: "This handheld cannot find that. It may have expired.",
    conflict,
  };
  console.warn(error.message);
  return words[error.code] ?? error.message;
}

/** Chromium keeps the storage of a site that is installed, or may notify. Firefox asks. It counts from the device's next run. */
async function askForPersistence(): Promise<void> {
  if (!(await navigator.storage.persist()) && "Notification" in window) await Notification.requestPermission();
  if (await navigator.storage.persist()) location.reload();
  else alert("This browser has said no. Install the app from its menu, and open it outside a private window.");
}

/** A warning that stays, through reloads too, until somebody dismisses it at that post. */
export function flag(post: string, id: string, headline: string, text: string): unknown {
  const key = `dismissed/${post}/${id}`;
  const dismiss = () => {
    localStorage.setItem(key, "yes");
    redraw();
  };
  if (localStorage.getItem(key)) return nothing;
  return html`<p class="flag" role="alert"><span><b>${headline}</b> ${text}</span><button class="quiet" @click=${dismiss}>Dismiss</button></p>`;
}

export function frame(handheld: Handheld, screen: HandheldScreen, subtitle: string, body: TemplateResult): TemplateResult {
  const { title, isWifiOn, isOnline, isPersistent, unsent, trouble } = screen;
  const saved = unsent > 0 ? `${unsent} ${isPersistent ? "saved here, to send" : "to send: keep this page open"}` : isOnline ? "all sent" : "nothing to send";
  const link = isOnline ? "Online" : trouble?.isBarred ? "Barred" : "Offline";
  const fleeting = html`<p class="fleeting">
    <span>This browser may clear its storage, so only what is sent is final.</span><button class="quiet" @click=${askForPersistence}>Allow offline</button>
  </p>`;
  return html`<section class="handheld ${isOnline ? "" : "offline"}" aria-label=${title}>
    <header>
      <div>
        <h2>${title}</h2>
        <p>${subtitle}</p>
      </div>
      <button class="wifi" role="switch" aria-checked=${isWifiOn} @click=${() => handheld.switchWifi(!isWifiOn)}>Wi-Fi<i></i></button>
    </header>
    <p class="link"><b>${link}</b> · ${saved}</p>
    ${isPersistent ? nothing : fleeting}
    ${trouble ? html`<p class="flag trouble" role="alert">${trouble.message}</p>` : nothing}
    ${body}
  </section>`;
}
