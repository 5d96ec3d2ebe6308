/** A network with a switch: a SOCKS5 proxy that one device dials through. Switching it off cuts the device's sockets. */

import { once } from "node:events";
import { type AddressInfo, type Socket, connect, createServer } from "node:net";

export class Wifi {
  readonly #sockets = new Set<Socket>();
  readonly #server = createServer({ noDelay: true }, (device) => this.#relay(device).catch(() => device.destroy()));
  #isOn = true;

  static async start(): Promise<Wifi> {
    const wifi = new Wifi();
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
    if (!isOn) for (const socket of this.#sockets) socket.destroy();
  }

  /** RFC 1928, with no authentication, to a port on this machine. The device waits for each reply, so each request comes alone. */
  async #relay(device: Socket): Promise<void> {
    this.#track(device);
    await once(device, "data");
    device.write(Uint8Array.of(5, 0));
    const [request] = (await once(device, "data")) as [Buffer];
    const server = connect({ host: "127.0.0.1", port: request.readUInt16BE(request.length - 2), noDelay: true });
    this.#track(server);
    device.on("close", () => server.destroy());
    server.on("close", () => device.destroy());
    await once(server, "connect");
    device.write(Uint8Array.of(5, 0, 0, 1, 0, 0, 0, 0, 0, 0));
    device.pipe(server).pipe(device);
  }

  #track(socket: Socket): void {
    this.#sockets.add(socket);
    socket.on("error", () => socket.destroy()).on("close", () => this.#sockets.delete(socket));
    if (!this.#isOn) socket.destroy();
  }
}
