/** The device of one post, in this browser. Tabs that show the same post share it. */

import { Device, SeamlineError } from "seamline/browser";
import type { Post } from "../programme.js";
import type { HandheldScreen } from "../screens.js";

const RETRY_INTERVAL_MS = 500;

/** Whether a call may have been carried out although it failed, as when the tab that had the device was closed. */
function isInDoubt(error: unknown): boolean {
  return error instanceof SeamlineError && (error.state === "in_doubt" || error.code === "failed");
}

export function isUnavailable(error: unknown): boolean {
  return error instanceof SeamlineError && error.code === "unavailable";
}

export function pause(): Promise<void> {
  return new Promise((wake) => setTimeout(wake, RETRY_INTERVAL_MS));
}

export class Handheld {
  /** Called when its screen may have changed. It resolves once that is shown. */
  onChange = async (): Promise<void> => {};
  #isWifiOn = true;
  /** By the name of the work. */
  readonly #failures = new Map<string, string>();

  private constructor(
    readonly post: Post,
    readonly device: Device,
  ) {}

  /** Only the first time needs the token, and a network. */
  static async open(post: Post, token: string | undefined): Promise<Handheld> {
    const runs = new EventTarget();
    const device = await Device.open(post.id, { token, onRestart: () => runs.dispatchEvent(new Event("restart")) });
    const handheld = new Handheld(post, device);
    runs.addEventListener("restart", () => handheld.switchWifi(true));
    void handheld.keepUp("follow the connection", async () => {
      const events = await device.events();
      while (!(await events.next()).done) void handheld.onChange();
    });
    return handheld;
  }

  /** For trying things out. A real outage needs no switch. */
  async switchWifi(isOn: boolean): Promise<void> {
    await this.inBackground("switch the Wi-Fi", async () => {
      await this.device.setOffline(!isOn);
      this.#isWifiOn = isOn;
    });
    this.onChange();
  }

  /** Makes a call until its outcome is known. It must be safe to repeat. */
  async insist<T>(call: () => Promise<T>, mayStand: (error: unknown) => boolean = () => false): Promise<T> {
    for (;;) {
      try {
        return await call().finally(() => this.#failures.delete("save"));
      } catch (error) {
        if (!isInDoubt(error) && !mayStand(error)) throw error;
        if (!isUnavailable(error)) this.#failures.set("save", `Cannot save: ${(error as Error).message}`);
        await pause();
      }
    }
  }

  /** Holds back news of something that was saved until it is final. In storage that may vanish, that takes a receipt. */
  async onceFinal<T>(news: T): Promise<T> {
    if (!this.device.persistent) await this.insist(() => this.device.received(), isUnavailable);
    return news;
  }

  /** Does work that nobody awaits. A failure goes on the screen. */
  async inBackground(name: string, work: () => Promise<void>): Promise<void> {
    try {
      await work();
      this.#failures.delete(name);
    } catch (error) {
      if (!isInDoubt(error) && !isUnavailable(error)) this.#failures.set(name, `Cannot ${name}: ${(error as Error).message}`);
    }
  }

  /** The same for work that follows a stream, which ends whenever the device begins another run. */
  async keepUp(name: string, work: () => Promise<void>): Promise<never> {
    for (;;) {
      this.#failures.delete(name);
      await this.inBackground(name, work);
      await pause();
    }
  }

  async screen(): Promise<HandheldScreen> {
    const { server, unreceived_groups, barred } = await this.device.status();
    const message = barred ? `This handheld is ${barred}. Take it to the office.` : [...this.#failures.values()].join(" ");
    const trouble = message ? { isBarred: barred !== null, message } : null;
    const isPersistent = this.device.persistent;
    return { title: this.post.title, isWifiOn: this.#isWifiOn, isOnline: server !== null, unsent: unreceived_groups, isPersistent, trouble };
  }
}
