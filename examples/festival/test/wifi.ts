/** One handheld's whole network: a relay to the office's files and to the servers. Once it is cut, neither can be reached. */

import { once } from "node:events";
import { type AddressInfo, type Socket, connect, createServer } from "node:net";

export class Wifi {
  /** The port of the server that has last said anything to the handheld. */
  server: number | undefined;
  readonly #relay = createServer({ noDelay: true }, (caller) => this.#take(caller));
  readonly #callers = new Set<Socket>();
  #isUp = true;

  private constructor(private readonly officePort: number) {}

  static async start(officePort: number): Promise<Wifi> {
    const wifi = new Wifi(officePort);
    await once(wifi.#relay.listen(0, "127.0.0.1"), "listening");
    return wifi;
  }

  get origin(): string {
    return `http://127.0.0.1:${(this.#relay.address() as AddressInfo).port}`;
  }

  /** For a token. */
  get webUrl(): string {
    return `${this.origin.replace("http", "ws")}/server/{port+1}`;
  }

  switch(isUp: boolean): void {
    this.#isUp = isUp;
    if (!isUp) for (const caller of this.#callers) caller.destroy();
  }

  stop(): void {
    this.switch(false);
    this.#relay.close();
  }

  #take(caller: Socket): void {
    this.#callers.add(caller);
    caller.on("error", () => caller.destroy()).on("close", () => this.#callers.delete(caller));
    if (!this.#isUp) caller.destroy();
    caller.once("data", (request) => {
      const port = Number(/^GET \/server\/(\d+) /.exec(request.toString("latin1"))?.[1] ?? this.officePort);
      const callee = connect({ host: "127.0.0.1", port, noDelay: true });
      if (port !== this.officePort) callee.on("data", () => (this.server = port));
      caller.on("close", () => callee.destroy());
      // A socket that is paused with bytes unread never closes.
      callee.on("close", () => caller.unpipe().resume());
      callee.on("error", () => caller.destroy()).write(request);
      caller.pipe(callee).pipe(caller);
    });
  }
}
