/** Serves the built SDK to browsers, on a port and so an origin of its own, beside the cluster that scripts/test-sdks starts. */

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { type ServerResponse, createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { extname } from "node:path";
import { describe, test } from "node:test";
import type { Page } from "puppeteer-core";
import type * as sdk from "../../src/browser/page.js";
import { directory } from "../cluster.js";
import { KINDS, type Kind, type LaunchOptions, type Launched, launch } from "./browsers.js";
import type { procedures } from "./own-worker.js";

declare global {
  /** On the site's page. */
  const seamline: typeof sdk;
  const device: sdk.Device<sdk.AnyRows, typeof procedures>;
  /** How often that device has restarted. */
  const restarts: number;
  /** What a call throws, as plain data. */
  function failureOf(call: () => unknown): Promise<{ code?: string; state?: string; message: string } | undefined>;
  function until(test: () => unknown): Promise<void>;
}

const DIST = new URL("../../", import.meta.url);
const TYPES: Record<string, string> = { ".js": "text/javascript", ".wasm": "application/wasm" };
const PAGE = `<!doctype html><title>Seamline</title><link rel="icon" href="data:,"><script type="module">
  import * as seamline from "/src/browser/page.js";
  const failureOf = async (call) => { try { await call(); } catch ({ code, state, message }) { return { code, state, message }; } };
  const until = async (test) => { while (!(await test())) await new Promise((wake) => setTimeout(wake, 10)); };
  Object.assign(globalThis, { seamline, failureOf, until, restarts: 0 });
</script>`;

export function browserToken(role = "member", name = "browser"): string {
  const command = ["token", "--browser", "--cluster", process.env.SEAMLINE_CLUSTER!, "--home", "north", "--name", name, "--role", role];
  return execFileSync(process.env.SEAMLINE!, command, { encoding: "utf8" });
}

export class Site implements AsyncDisposable {
  /** A test's own paths. */
  readonly routes: Record<string, (query: URLSearchParams, response: ServerResponse) => unknown> = {};
  readonly profile = directory();
  readonly #launched: Launched[] = [];
  readonly #server = createServer((request, response) => {
    const { pathname, searchParams } = new URL(request.url!, "http://site");
    if (pathname === "/") return response.writeHead(200, { "content-type": "text/html" }).end(PAGE);
    response.setHeader("content-type", TYPES[extname(pathname)] ?? "text/plain");
    const route = this.routes[pathname];
    if (route) return route(searchParams, response);
    return readFile(new URL(`.${pathname}`, DIST)).then((bytes) => response.end(bytes), () => response.writeHead(404).end());
  });

  private constructor(readonly kind: Kind) {}

  static async start(kind: Kind): Promise<Site> {
    const site = new Site(kind);
    await once(site.#server.listen(0, "127.0.0.1"), "listening");
    return site;
  }

  get url(): string {
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}/`;
  }

  /** Starts the browser on the site's profile. It ends with the site. */
  async launch(options?: LaunchOptions): Promise<Launched> {
    this.#launched.push(await launch(this.kind, this.profile, options));
    return this.#launched.at(-1)!;
  }

  async [Symbol.asyncDispose](): Promise<void> {
    await Promise.all(this.#launched.map((browser) => browser.kill()));
    this.#server.closeAllConnections();
    this.#server.close();
  }
}

/** A test in each browser, with a site of its own. */
export function inBrowsers(name: string, body: (site: Site) => Promise<void>, timeout = 15 * 60_000): void {
  describe(name, { concurrency: true }, () => {
    for (const kind of KINDS) {
      test(kind, { timeout }, async (context) => {
        const site = await Site.start(kind);
        context.after(() => site[Symbol.asyncDispose]());
        await body(site);
      });
    }
  });
}

/** Opens the device "till" as the page's `device`, in the worker of `own-worker.ts` if that is asked for. */
export async function open(page: Page, options: { token?: string; hasOwnWorker?: boolean } = {}): Promise<Page> {
  await page.evaluate(async ({ token, hasOwnWorker }) => {
    const worker = hasOwnWorker ? () => new Worker("/test/browser/own-worker.js", { type: "module" }) : undefined;
    const onRestart = () => void Object.assign(globalThis, { restarts: restarts + 1 });
    Object.assign(globalThis, { device: await seamline.Device.open("till", { token, worker, onRestart }) });
  }, options);
  return page;
}
