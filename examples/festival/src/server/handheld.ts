import type { Device } from "seamline";
import type { HandheldScreen } from "../screens.js";
import type { Wifi } from "./wifi.js";

/** A device on a Wi-Fi of its own. */
export class Handheld {
  /** By the name of the work. */
  readonly #failures = new Map<string, string>();

  constructor(
    readonly post: { id: string; title: string },
    readonly device: Device,
    readonly wifi: Wifi,
  ) {}

  /** Does work that nobody awaits. A failure goes on this handheld's screen, where Node would end all four. */
  async inBackground(name: string, work: () => Promise<void>): Promise<void> {
    try {
      await work();
      this.#failures.delete(name);
    } catch (error) {
      this.#failures.set(name, `Cannot ${name}: ${(error as Error).message}`);
    }
  }

  screen(): HandheldScreen {
    const { server, unreceived_groups, barred, neighbours } = this.device.status();
    const { id, title } = this.post;
    const message = barred ? `This handheld is ${barred}. Take it to the office.` : [...this.#failures.values()].join(" ");
    const trouble = message ? { isBarred: barred !== null, message } : null;
    return { id, title, isWifiOn: this.wifi.isOn, isOnline: server !== null, neighbours, unsent: unreceived_groups, trouble };
  }
}
