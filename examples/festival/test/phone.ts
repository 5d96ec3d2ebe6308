/** A handheld's screen, worked as its user would. Every step waits until it can be taken. */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { KIND, PATIENCE_MS, type Page } from "./browsers.js";
import type { Wifi } from "./wifi.js";

const LOOK_INTERVAL_MS = 30;

type Frame = ReturnType<Page["mainFrame"]>;

/** For what comes about by itself, and for what a slow server can make a handheld give up on. A cashier would try again too. */
export async function until(what: string | (() => Promise<string>), succeeds: () => Promise<unknown>): Promise<void> {
  const deadline = Date.now() + PATIENCE_MS;
  while (!(await succeeds())) {
    if (Date.now() > deadline) assert.fail(`never ${typeof what === "string" ? what : await what()}`);
    await setTimeout(LOOK_INTERVAL_MS);
  }
}

export class Phone {
  static readonly scriptErrors: unknown[] = [];

  constructor(
    readonly page: Page,
    readonly wifi?: Wifi,
    /** If it is in a frame of the office's page. */
    private readonly inner?: Frame,
  ) {}

  static async on(page: Page, wifi?: Wifi): Promise<Phone> {
    // Firefox's own `pageerror` is also for each connection that fails.
    const report = (): void => {
      addEventListener("error", ({ message }) => console.error(`Uncaught: ${message}`));
      addEventListener("unhandledrejection", ({ reason }) => console.error(`Uncaught: ${reason}`));
    };
    page.on("console", (message) => message.text().startsWith("Uncaught: ") && Phone.scriptErrors.push(message.text()));
    page.on("dialog", (dialog) => dialog.accept().catch(() => {}));
    await page.evaluateOnNewDocument(report);
    await page.evaluate(report);
    await page.setViewport({ width: 360, height: 740, deviceScaleFactor: 2 });
    return new Phone(page, wifi);
  }

  get frame(): Frame {
    return this.inner ?? this.page.mainFrame();
  }

  /** Of all that a selector finds, with single spaces. It is empty while the page is loading. */
  text(selector = "body"): Promise<string> {
    const read = (selector: string): string => [...document.querySelectorAll<HTMLElement>(selector)].map((it) => it.innerText).join(" ");
    return this.frame.evaluate(read, selector).then((text) => text.replace(/\s+/g, " ").trim(), () => "");
  }

  async sees(wanted: string | RegExp, selector?: string): Promise<string> {
    let text = "";
    await this.#until(`saw ${wanted}`, async () => {
      text = await this.text(selector);
      return typeof wanted === "string" ? text.includes(wanted) : wanted.test(text);
    });
    return text;
  }

  has(selector: string): Promise<boolean> {
    return this.frame.evaluate((selector) => document.querySelector(selector) !== null, selector).catch(() => false);
  }

  /** Waits until a seat has a class. */
  seesSeat(seat: string, state: "held" | "free" | "out" | "sold"): Promise<void> {
    return this.#until(`saw ${seat} as ${state}`, () => this.has(`[aria-label="${seat}"].${state}`));
  }

  /**
   * Presses the first button whose label begins with a text, once that is enabled and nothing covers it. With `next`, it presses
   * twice at once, and again as soon as that text appears. That is done in the page, so no slowness can space the taps out.
   */
  tap(label: string, { within = "body", next = "" } = {}): Promise<void> {
    const tap = (label: string, within: string, next: string): boolean => {
      const buttons = [...document.querySelectorAll<HTMLButtonElement>(`${within} button`)];
      const button = buttons.find((it) => (it.getAttribute("aria-label") ?? it.innerText.trim()).startsWith(label));
      if (!button || button.disabled) return false;
      button.scrollIntoView({ block: "center" });
      const { x, y, width, height } = button.getBoundingClientRect();
      const under = (): HTMLElement => document.elementFromPoint(x + width / 2, y + height / 2) as HTMLElement;
      if (!button.contains(under())) return false;
      if (next) {
        const observer = new MutationObserver(() => document.body.textContent.includes(next) && (observer.disconnect(), under().click()));
        observer.observe(document.body, { childList: true, characterData: true, subtree: true });
        under().click();
      }
      under().click();
      return true;
    };
    return this.#until(`could tap ${label}`, () => this.frame.evaluate(tap, label, within, next).catch(() => false));
  }

  async taps(...labels: string[]): Promise<void> {
    for (const label of labels) await this.tap(label);
  }

  /** Puts a text in a field. Each of the `enters` types it again, and ends it with that key. */
  fill(label: string, text: string, enters = 0): Promise<void> {
    const fill = (label: string, text: string, enters: number): boolean => {
      const input = document.querySelector<HTMLInputElement>(`input[aria-label="${label}"]`);
      for (let turn = 0; input && turn < Math.max(enters, 1); turn++) {
        input.value = text;
        input.dispatchEvent(enters > 0 ? new KeyboardEvent("keydown", { key: "Enter" }) : new Event("input"));
      }
      return input !== null;
    };
    return this.#until(`had the field ${label}`, () => this.frame.evaluate(fill, label, text, enters));
  }

  /** Types a code and Enter wherever the focus is, as a scanner does. */
  async scans(code: string): Promise<void> {
    await this.page.bringToFront();
    await this.page.keyboard.type(`${code}\n`);
  }

  /** Gets the rights to some seats and goods, so that their sale waits for no server. */
  async hold(...things: string[]): Promise<void> {
    await this.taps(...things);
    await this.#until("held them", async () => {
      await this.tap("Hold");
      const answer = await this.sees(/Not all is held|Tap a seat/);
      assert.doesNotMatch(answer, /Not all is held(?!.*(No answer in time|no network))/);
      return answer.includes("Tap a seat");
    });
    await this.sees("held here until");
  }

  /** Pays for a basket that the till need not hold, and returns the screen with the answer. */
  async pay(button: "Cash" | "Card"): Promise<string> {
    let answer = "";
    await this.#until("had an answer", async () => {
      await this.tap(button);
      answer = await this.sees(/No sale|Confirmed|Charge/);
      return !/No answer in time|which has no network/.test(answer);
    });
    return answer;
  }

  /** In pounds, from the till's own storage. */
  async hasTaken(pounds: number): Promise<void> {
    await this.tap("Takings");
    await this.sees(new RegExp(`^£${pounds}\\.00$`), '[aria-label="This till"] caption b');
    await this.tap("Sell");
  }

  /** Cuts or mends its real network, and waits until the device has found that out. */
  async switchWifi(isUp: boolean): Promise<void> {
    this.wifi!.switch(isUp);
    await this.sees(isUp ? "Online · all sent" : "Offline", ".link");
  }

  /** Waits until the app's files are kept, so that it loads with no network. */
  async isInstalled(): Promise<void> {
    await this.frame.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  }

  /** A picture of the first QR code. */
  async picture(): Promise<Uint8Array> {
    await this.#until("showed a code", () => this.has('[aria-label="QR code"]'));
    return (await this.frame.$('[aria-label="QR code"]'))!.screenshot();
  }

  /** The text in the code of the last ticket that it has printed. */
  code(): Promise<string> {
    return this.frame.evaluate(() => JSON.parse(localStorage.getItem("queue")!)[0].code as string);
  }

  /** The texts in the codes of the last sale that it has printed, in order. */
  codes(): Promise<string[]> {
    return this.frame.evaluate(() => {
      const papers: { sale: string; code: string }[] = JSON.parse(localStorage.getItem("queue")!);
      return papers.filter(({ sale }) => sale === papers[0]!.sale).map(({ code }) => code);
    });
  }

  /** A code reaches it only as a picture, as it would on paper. Returns the screen that comes of that. */
  async photographs(picture: Uint8Array, outcome = /^(?!Ready|Reading)./, selector = ".verdict"): Promise<string> {
    const path = join(tmpdir(), `festival-${randomUUID()}.png`);
    await writeFile(path, picture);
    await this.#until("had a camera", () => this.has("input[type=file]"));
    await this.frame.evaluate(() => document.addEventListener("change", () => Object.assign(window, { hasPhoto: true }), { once: true }));
    await (await this.frame.$("input[type=file]"))!.uploadFile(path);
    // The last verdict stays until the picture has arrived.
    if (selector === ".verdict") await this.#until("took the picture", () => this.frame.evaluate(() => "hasPhoto" in window && delete window.hasPhoto));
    return this.sees(outcome, selector).finally(() => rm(path));
  }

  /**
   * The next change is carried out, and its answer is lost as if the device had restarted, or waits for the function that this
   * returns. That first waits until the change is made.
   */
  async interceptAnswer(how: "lose" | "hold"): Promise<(letThrough?: boolean) => Promise<void>> {
    await this.frame.evaluate(`(async () => {
      const [{ Handheld }, { SeamlineError }] = await Promise.all([import("/handheld/handheld.js"), import("/seamline/browser/page.js")]);
      const { insist } = Handheld.prototype;
      window.deliver = undefined;
      Handheld.prototype.insist = function (call, mayStand) {
        Handheld.prototype.insist = insist;
        window.handheld = this;
        const intercepted = async () => {
          const answer = await call();
          if (window.deliver) return answer;
          const isLet = new Promise((resolve) => (window.deliver = resolve));
          if (${how === "lose"}) throw new SeamlineError("unavailable", "the device has restarted", "in_doubt");
          return isLet.then(() => answer);
        };
        return insist.call(this, intercepted, mayStand);
      };
    })()`);
    const nextTurn = "new Promise((wake) => setTimeout(wake))";
    return async (letThrough = false) => {
      await this.#until("made the change", () => this.frame.evaluate("window.deliver !== undefined"));
      // A till acts on an answer once it has read its screen again.
      if (letThrough) await this.frame.evaluate(`(window.deliver(), ${nextTurn}).then(() => handheld.onChange()).then(() => ${nextTurn})`);
    };
  }

  address(): Promise<string> {
    return this.frame.evaluate(() => location.href);
  }

  reload(): Promise<void> {
    return this.navigate("location.reload()");
  }

  /** Runs a script that leaves the page. Puppeteer's own navigation can wait for ever in Firefox, if a service worker answers. */
  async navigate(script: string): Promise<void> {
    await this.frame.evaluate(`window.isLeft = true, setTimeout(() => ${script})`).catch(() => {});
    await this.#until("loaded the next page", () => this.frame.evaluate('!window.isLeft && document.readyState === "complete"').catch(() => false));
  }

  /** With `SCREENSHOTS=DIR`, saves a picture there. */
  async photograph(name: string): Promise<void> {
    if (!process.env.SCREENSHOTS) return;
    await this.page.bringToFront();
    await setTimeout(1200);
    await this.page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}${KIND === "chromium" ? "" : `-${KIND}`}.png` });
  }

  async #until(what: string, succeeds: () => Promise<unknown>): Promise<void> {
    await this.page.bringToFront();
    await until(async () => `${what}: ${await this.text()}`, succeeds);
  }
}
