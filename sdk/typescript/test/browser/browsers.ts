/** Real browsers, on profiles that outlast them. They look up no name, and so reach only this machine. */

import { once } from "node:events";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import puppeteer, { type Browser, type Page } from "puppeteer-core";

export type Kind = "chromium" | "firefox";

/** `BROWSERS=firefox` leaves the other out. */
export const KINDS = (process.env.BROWSERS ?? "chromium firefox").split(" ") as Kind[];
/** Only a failing test waits this long. */
export const PATIENCE_MS = 180_000;

export interface Launched extends AsyncDisposable {
  browser: Browser;
  /** Opens a tab. With `CONSOLE=1`, what it logs is printed. */
  visit(url: string): Promise<Page>;
  /** Ends all its processes with SIGKILL. */
  kill(): Promise<void>;
}

export interface LaunchOptions {
  /** Whether the pages that it visits are granted persistent storage. By default they are. */
  persistent?: boolean;
  /** Further switches for Chromium, and preferences for Firefox. */
  switches?: string[];
  preferences?: Record<string, unknown>;
}

const QUIET_CHROMIUM = [
  "--disable-gpu",
  "--disable-quic",
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost",
];
/** Puppeteer turns these off, but people's browsers slow a hidden tab down. */
const AS_PEOPLE_HAVE_IT = ["--disable-background-timer-throttling", "--disable-backgrounding-occluded-windows", "--disable-renderer-backgrounding"];
/** Puppeteer's own preferences turn off updates, telemetry and the rest. Serve pages from 127.0.0.1. */
const QUIET_FIREFOX = { "network.dns.disabled": true, "network.trr.mode": 5, "dom.push.connection.enabled": false };

export async function launch(kind: Kind, profile: string, { persistent = true, switches = [], preferences }: LaunchOptions = {}): Promise<Launched> {
  const asRoot = process.getuid?.() === 0 ? ["--no-sandbox"] : [];
  const answer = { "dom.storageManager.prompt.testing": true, "dom.storageManager.prompt.testing.allow": persistent };
  const browser = await puppeteer.launch({
    ...(kind === "chromium"
      ? { browser: "chrome", executablePath: find("chromium", "chromium-browser"), args: [...QUIET_CHROMIUM, ...asRoot, ...switches], ignoreDefaultArgs: AS_PEOPLE_HAVE_IT }
      : { browser: "firefox", executablePath: find("firefox-esr", "firefox"), extraPrefsFirefox: { ...QUIET_FIREFOX, ...answer, ...preferences } }),
    userDataDir: profile,
    timeout: PATIENCE_MS,
    protocolTimeout: 10 * PATIENCE_MS,
  });
  const child = browser.process()!;
  const exited = once(child, "exit");
  const kill = async (): Promise<void> => {
    // It leads a process group of its own.
    if (child.exitCode === null && child.signalCode === null) process.kill(-child.pid!, "SIGKILL");
    await exited;
    // Puppeteer now puts back Firefox's own preferences, and says nothing when it has done so.
    while (["prefs.js.puppeteer", "user.js.puppeteer"].some((backup) => existsSync(join(profile, backup)))) await sleep(10);
  };
  const visit = async (url: string): Promise<Page> => {
    if (kind === "chromium" && persistent) await browser.defaultBrowserContext().overridePermissions(new URL(url).origin, ["persistent-storage"]);
    const page = await browser.newPage();
    page.setDefaultTimeout(PATIENCE_MS);
    if (process.env.CONSOLE) page.on("console", (message) => console.error(`${kind}: ${message.text()}`));
    await page.goto(url);
    return page;
  };
  return { browser, visit, kill, [Symbol.asyncDispose]: kill };
}

function find(...names: string[]): string {
  const found = names.flatMap((name) => process.env.PATH!.split(delimiter).map((folder) => join(folder, name))).find(existsSync);
  if (found === undefined) throw new Error(`${names[0]} is not on the path: run scripts/install-prerequisites chromium firefox`);
  return found;
}
