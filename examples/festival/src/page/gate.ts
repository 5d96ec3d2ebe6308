/**
 * A gate's screen. A code comes from a scanner that types it, from a photograph, or from the queue of recent customers.
 * A gate's role reads no catalog, so it calls an item by the name in its code.
 */

import { type TemplateResult, html, nothing } from "lit-html";
import type { Scanned } from "seamline/browser";
import type { Entrance } from "../handheld/gate.js";
import { POSTS } from "../programme.js";
import type { GateScreen, Judged } from "../screens.js";
import { TapGuard, flag, forStaff, frame, redraw, requestId } from "./handheld.js";
import { readPhoto } from "./qr.js";
import { type Paper, queue } from "./queue.js";

type Shown = { tone: "idle" | "go" | "stop"; headline: string; what: string; why: string };

const FLAGS = { twice: ["Second entry", "got in twice"], void: ["Void", "got in, and is no longer valid"] } as const;

export class GatePage {
  readonly #guard = new TapGuard();
  #shown: Shown = { tone: "idle", headline: "Ready", what: "Scan a ticket", why: "" };
  #isReading = false;
  #lastCode: unknown;

  constructor(private readonly entrance: Entrance) {
    addEventListener("keydown", focusOnScan, { capture: true });
  }

  draw(screen: GateScreen): TemplateResult {
    const [{ handheld }, papers] = [this.entrance, queue()];
    const { tone, headline, what, why } = this.#shown;
    const scan = (code: string | Promise<string>) => this.#scan(code);
    // Some scanners end a code with two line endings.
    const typed = ({ key, target }: KeyboardEvent & { target: HTMLInputElement }) => key === "Enter" && target.value.trim() && scan(take(target));
    const photographed = ({ target }: { target: HTMLInputElement }) => scan(readPhoto(target.files![0]!).finally(() => take(target)));
    const customer = ({ code, item, seat }: Paper) =>
      html`<li>
        <span>${item} <b>${seat}</b></span>
        <button class="quiet" @click=${() => scan(altered(code))}>Altered copy</button>
        <button ?disabled=${this.#isBusy} @click=${() => scan(code)}>Scan</button>
      </li>`;
    return frame(
      handheld,
      screen,
      `Entrance · ${screen.admitted} inside`,
      html`<div class="body">
        <div class="verdict ${tone}" role="status"><i></i><strong>${headline}</strong><b>${what}</b><span>${why}</span></div>
        <div class="pair">
          <input aria-label="Code" placeholder="Scanner input" autocomplete="off" @keydown=${typed} />
          <label class="primary">Camera<input type="file" accept="image/*" capture="environment" @change=${photographed} /></label>
        </div>
        ${screen.flagged.map(({ id, kind, what }) => flag(handheld.post.id, id, FLAGS[kind][0], `${what} ${FLAGS[kind][1]}`))}
        ${papers.length > 0 ? html`<h3>In the queue</h3><ul class="queue">${papers.map(customer)}</ul>` : nothing}
      </div>`,
    );
  }

  get #isBusy(): boolean {
    return this.#isReading || this.#guard.isUp;
  }

  /** A scanner may read one code twice in a moment. */
  async #scan(code: string | Promise<string>): Promise<void> {
    if (code === this.#lastCode && this.#isBusy) return;
    this.#lastCode = code;
    this.#isReading = true;
    this.#shown = { tone: "idle", headline: "Reading", what: "", why: "" };
    redraw();
    let shown: Shown;
    try {
      shown = show(await this.entrance.scan(requestId(), await code));
      await this.entrance.handheld.onChange();
    } catch (error) {
      shown = { tone: "idle", headline: "Try again", what: "", why: forStaff(error) };
    }
    // A late verdict must not be taken for the next guest's.
    if (code !== this.#lastCode) return;
    this.#shown = shown;
    this.#isReading = false;
    this.#guard.raise();
    redraw();
  }
}

/** A scanner types wherever the focus is, and its Enter would press a button that was tapped last. */
function focusOnScan({ key, ctrlKey, metaKey }: KeyboardEvent): void {
  if (/^\S$/u.test(key) && !ctrlKey && !metaKey) document.querySelector<HTMLInputElement>('input[aria-label="Code"]')?.focus();
}

function show(scan: Judged): Shown {
  if (scan.verdict === "refused") return { tone: "stop", headline: "Refused", what: scan.reason.replace("_", " "), why: scan.message };
  const what = `${scan.item} ${scan.seat ?? ""}`;
  switch (scan.verdict) {
    case "admitted":
      return { tone: "go", headline: "Welcome", what, why: scan.on_trust ? "Signed by its till. The sale has not reached this gate yet." : "On this gate's list." };
    case "duplicate":
      return { tone: "stop", headline: "Already in", what, why: firstEntry(scan.entered) };
    case "void":
      return { tone: "stop", headline: "Void", what, why: "This ticket was refunded, or passed on." };
    default:
      return { tone: "stop", headline: "Not here", what, why: "" };
  }
}

function firstEntry(entered: Scanned["entered"]): string {
  if (!entered) return "This ticket has been scanned before.";
  const gate = POSTS.find(({ id }) => entered.gate?.startsWith(id))?.title ?? "another gate";
  return `Came in at ${gate} at ${new Date(entered.at_ms).toLocaleTimeString("en-GB")}.`;
}

/** What a forger would try: the same code, with one character changed. */
function altered(code: string): string {
  const at = code.length - 20;
  return code.slice(0, at) + (code[at] === "A" ? "B" : "A") + code.slice(at + 1);
}

function take(input: HTMLInputElement): string {
  const { value } = input;
  input.value = "";
  return value;
}
