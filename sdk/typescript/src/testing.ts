/** A throwaway cluster for an app's tests. `docs/testing.md` is the guide. */

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Device } from "./index.js";
import type { AnyRows } from "./rows.js";

const COMMAND = process.env.SEAMLINE ?? "seamline";
/** Only a failing test waits this long. */
const PATIENT = { timeout_ms: 120_000 };

/**
 * Real servers, run by `seamline up`, with the root `tour` and the sites `north` and `south`.
 * The command is taken from the variable `SEAMLINE`, or else from the path.
 */
export class Cluster implements AsyncDisposable {
  readonly #directory = mkdtempSync(join(tmpdir(), "seamline-"));
  readonly #devices: Pick<Device, "close">[] = [];
  readonly #process: ChildProcess;
  readonly #exited: Promise<unknown>;

  private constructor(servers: number, acceptOneDisk: boolean) {
    const up = ["up", "--supervised", "--dir", this.#directory, "--servers", String(servers)];
    if (acceptOneDisk) up.push("--accept-one-disk");
    this.#process = spawn(COMMAND, up, { stdio: ["pipe", "pipe", "inherit"] });
    this.#exited = once(this.#process, "exit").catch((error: unknown) => error);
  }

  /** Starts a cluster, and resolves once it serves. With one server a receipt means one disk, so that needs `acceptOneDisk`. */
  static async start({ servers = 3, acceptOneDisk = false } = {}): Promise<Cluster> {
    const cluster = new Cluster(servers, acceptOneDisk);
    const cause = await Promise.race([once(cluster.#process.stdout!, "data").then(() => null), cluster.#exited]);
    if (cause === null) return cluster;
    await cluster.close();
    throw new Error(`\`${COMMAND} up\` could not start a cluster: set SEAMLINE to the command's path, or see its standard error`, { cause });
  }

  /** A token, for an app that opens its device by itself. One for a `browser` also has the servers' URLs. */
  token(name: string, home: string, role = "member", { browser = false } = {}): string {
    return this.command("token", "--name", name, "--home", home, "--role", role, ...(browser ? ["--browser"] : []));
  }

  /** Runs a command of `seamline` on this cluster, such as `import`, and returns what it prints. */
  command(name: string, ...rest: string[]): string {
    return execFileSync(COMMAND, [name, "--cluster", this.#directory, ...rest], { encoding: "utf8" });
  }

  /** Enrols and opens a device, which is closed with the cluster. Each needs a name of its own. */
  async device<Rows = AnyRows>(name: string, home: string, role = "member"): Promise<Device<Rows>> {
    const device = await Device.open<Rows>(join(this.#directory, "devices", name), { token: this.token(name, home, role) });
    this.#devices.push(device);
    await this.sync(device);
    return device;
  }

  /** With up to three servers, each of these devices then has all that the others had committed. They must be online. */
  async sync(...devices: Pick<Device, "request">[]): Promise<void> {
    for (const device of [...devices, ...devices]) await device.request({ op: "sync", every_host: true, ...PATIENT });
  }

  /** Closes its devices, stops its servers, and deletes their data. */
  async close(): Promise<void> {
    await Promise.all(this.#devices.splice(0).map((device) => device.close()));
    this.#process.stdin!.end();
    await this.#exited;
    rmSync(this.#directory, { recursive: true, force: true });
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }
}
