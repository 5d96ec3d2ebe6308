import type { Device } from "seamline";
import type { HandheldScreen } from "../screens.js";
import type { Wifi } from "./wifi.js";

/** A device on a Wi-Fi of its own. */
export class Handheld {
  constructor(
    readonly post: { id: string; title: string },
    readonly device: Device,
    readonly wifi: Wifi,
  ) {}

  screen(): HandheldScreen {
    const { server, unreceived_groups } = this.device.status();
    const { id, title } = this.post;
    return { id, title, isWifiOn: this.wifi.isOn, isOnline: server !== null, unsent: unreceived_groups };
  }
}
