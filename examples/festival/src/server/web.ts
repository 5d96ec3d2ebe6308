/** Serves the screens: their files, a stream of what they show, and their actions. It has no logins. */

import { readFile } from "node:fs/promises";
import { type IncomingMessage, type Server, type ServerResponse, createServer } from "node:http";
import { extname } from "node:path";
import { json } from "node:stream/consumers";
import { SeamlineError } from "seamline";
import type { Paper, Printed, Screens } from "../screens.js";
import type { Entrance } from "./gate.js";
import type { BoxOffice } from "./till.js";
import type { Router } from "./wifi.js";

const REFRESH_INTERVAL_MS = 200;
/** Even screens that have not changed are sent this often, so that a page can tell that the app hangs. */
const HEARTBEAT_MS = 1000;
const PAPERS_MAX = 3;
const BODY_BYTES_MAX = 16_384;
const PACKAGE = new URL("../../../", import.meta.url);
const FILES: Record<string, string> = {
  "/": "public/index.html",
  "/style.css": "public/style.css",
  "/outfit.woff2": "node_modules/@fontsource-variable/outfit/files/outfit-latin-wght-normal.woff2",
  "/lit-html.js": "node_modules/lit-html/lit-html.js",
  "/uqr.js": "node_modules/uqr/dist/index.mjs",
  "/jsqr.js": "node_modules/jsqr/dist/jsQR.js",
  "/places.js": "dist/src/places.js",
  "/programme.js": "dist/src/programme.js",
};
const TYPES: Record<string, string> = { ".html": "text/html", ".css": "text/css", ".woff2": "font/woff2" };

export function serve(tills: BoxOffice[], gates: Entrance[], router: Router): Server {
  const watchers = new Set<ServerResponse>();
  let papers: Paper[] = [];
  let shown = "";

  async function refresh(): Promise<void> {
    const screens: Screens = {
      tills: await Promise.all(tills.map((till) => till.screen())),
      gates: await Promise.all(gates.map((gate) => gate.screen())),
      papers,
      isUplinkOn: router.isUplinkOn,
    };
    const event = `data: ${JSON.stringify(screens)}\n\n`;
    if (event !== shown) for (const watcher of watchers) watcher.write(event);
    shown = event;
  }
  setInterval(() => watchers.size > 0 && refresh().catch(console.error), REFRESH_INTERVAL_MS);
  setInterval(() => (shown = ""), HEARTBEAT_MS);

  /** Whoever is handed a ticket joins the queue at the gates. */
  function handOut(answer: unknown): unknown {
    const { sale, codes } = (answer ?? {}) as Partial<Printed>;
    if (sale && codes) papers = [...codes.map((code) => ({ ...code, sale })), ...papers.filter((paper) => paper.sale !== sale)].slice(0, PAPERS_MAX);
    return answer;
  }

  async function act(id: string, action: string, request: any): Promise<unknown> {
    const till = tills.find((till) => till.handheld.post.id === id);
    const gate = gates.find((gate) => gate.handheld.post.id === id);
    const handheld = (till ?? gate)?.handheld;
    if (id === "site" && action === "uplink") return router.switchUplink(request.isOn === true);
    if (handheld && action === "wifi") return handheld.wifi.switch(request.isOn === true);
    if (gate && action === "scan") return gate.scan(request);
    if (till && isOneOf(action, ["sell", "reserve", "confirm", "cancel"])) return handOut(await till[action](request));
    if (till && isOneOf(action, ["find", "order", "reprint", "transfer", "used", "refund", "void"])) {
      return handOut(await till.afterSale[action](request));
    }
    throw new Error(`${id} cannot ${action}`);
  }

  async function answer(request: IncomingMessage, response: ServerResponse): Promise<unknown> {
    const path = request.url!.split("?")[0]!;
    if (request.method === "POST") {
      // Another site's page cannot send this type without asking first, so it cannot work the tills.
      const isJson = request.headers["content-type"] === "application/json";
      if (!isJson || !(Number(request.headers["content-length"]) <= BODY_BYTES_MAX)) throw new Error("send a little JSON");
      const [, id = "", action = ""] = path.split("/");
      const result = await act(id, action, await json(request));
      // The action stands, so its answer must not become an error.
      await refresh().catch(console.error);
      return response.end(JSON.stringify(result ?? null));
    }
    if (path === "/screens") {
      await refresh();
      response.writeHead(200, { "content-type": "text/event-stream" }).write(shown);
      watchers.add(response);
      return response.on("close", () => watchers.delete(response));
    }
    const file = /^\/page\/[\w-]+\.js$/.test(path) ? `dist/src${path}` : FILES[path];
    if (!file) return response.writeHead(404).end();
    const content = await readFile(new URL(file, PACKAGE));
    return response.writeHead(200, { "content-type": TYPES[extname(file)] ?? "text/javascript" }).end(content);
  }

  return createServer((request, response) => answer(request, response).catch((error) => response.writeHead(statusOf(request, error)).end(forCashier(request, error))));
}

/** The library's messages are for a programmer, who finds them in the log. */
function forCashier(request: IncomingMessage, error: Error): string {
  if (!(error instanceof SeamlineError)) return error.message;
  const conflicts: Record<string, string> = {
    confirm: "That basket is no longer set aside.",
    void: "That sale can no longer be voided. Refund it instead.",
  };
  const words: Record<string, string> = {
    unavailable: "That needs the network. Try again once this handheld is online.",
    not_found: "This handheld cannot find that. It may have expired.",
    conflict: conflicts[request.url!.split("/").at(-1)!] ?? "That sale has changed. Open it again under Orders.",
  };
  if (words[error.code]) console.error(error.message);
  return words[error.code] ?? error.message;
}

/** 400 says that nothing was done. A confirmation that needs a server may have been, so the page must ask again. */
function statusOf(request: IncomingMessage, error: unknown): number {
  return request.url!.endsWith("/confirm") && error instanceof SeamlineError && error.code === "unavailable" ? 503 : 400;
}

function isOneOf<const Name extends string>(text: string, names: Name[]): text is Name {
  return names.includes(text as Name);
}
