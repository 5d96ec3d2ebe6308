/** The site's network, with its switches: a SOCKS5 proxy for each device to dial through. Switching off cuts sockets. */

import { once } from "node:events";
import { type AddressInfo, type Socket, connect, createServer } from "node:net";

/** What all the handhelds share. With the uplink down they reach each other, and no server. */
export class Router {
  /** By the port at which each handheld takes its neighbours' calls. */
  readonly handhelds = new Map<number, Wifi>();
  readonly #calls = new Map<Socket, () => boolean>();
  #isUplinkOn = true;

  get isUplinkOn(): boolean {
    return this.#isUplinkOn;
  }

  switchUplink(isOn: boolean): void {
    this.#isUplinkOn = isOn;
    this.cutCalls();
  }

  /** Lets a call to a port go on for as long as the switches allow. */
  carry(socket: Socket, caller: Wifi, port: number): void {
    this.#calls.set(socket, () => caller.isOn && (this.handhelds.get(port)?.isOn ?? this.#isUplinkOn));
    socket.on("close", () => this.#calls.delete(socket));
    this.cutCalls();
  }

  cutCalls(): void {
    for (const [socket, isAllowed] of this.#calls) if (!isAllowed()) socket.destroy();
  }
}

/** One handheld's way to the router. */
export class Wifi {
  readonly #server = createServer({ noDelay: true }, (device) => this.#relay(device).catch(() => device.destroy()));
  #isOn = true;

  private constructor(private readonly router: Router) {}

  static async start(router: Router): Promise<Wifi> {
    const wifi = new Wifi(router);
    await once(wifi.#server.listen(0, "127.0.0.1"), "listening");
    return wifi;
  }

  /** For the device's `proxy`. */
  get url(): string {
    return `socks5://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  get isOn(): boolean {
    return this.#isOn;
  }

  switch(isOn: boolean): void {
    this.#isOn = isOn;
    this.router.cutCalls();
  }

  /** RFC 1928, with no authentication, to a port on this machine. The device waits for each reply, so each request comes alone. */
  async #relay(device: Socket): Promise<void> {
    device.on("error", () => device.destroy());
    await once(device, "data");
    device.write(Uint8Array.of(5, 0));
    const [request] = (await once(device, "data")) as [Buffer];
    const port = request.readUInt16BE(request.length - 2);
    const callee = connect({ host: "127.0.0.1", port, noDelay: true });
    device.on("close", () => callee.destroy());
    callee.on("error", () => callee.destroy()).on("close", () => device.destroy());
    this.router.carry(callee, this, port);
    await once(callee, "connect");
    device.write(Uint8Array.of(5, 0, 0, 1, 0, 0, 0, 0, 0, 0));
    device.pipe(callee).pipe(device);
  }
}
