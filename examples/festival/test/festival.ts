/** A cluster, the office and a browser, for the tests of the file that imports this. `BROWSERS` names the browser. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, afterEach } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Device } from "seamline";
import { KIND, type Launched, launch } from "./browsers.js";
import { Phone } from "./phone.js";
import { Wifi } from "./wifi.js";

const seamline = process.env.SEAMLINE!;
const app = fileURLToPath(new URL("../src/office/main.js", import.meta.url));
export const directory = mkdtempSync(join(tmpdir(), "festival-"));
const cluster = join(directory, "cluster");
const stops: (() => unknown)[] = [];
const testStops: (() => unknown)[] = [];
let office: URL;
let shared: Promise<Launched> | undefined;

afterEach(async () => {
  for (const stop of testStops.splice(0).reverse()) await stop();
  assert.deepEqual(Phone.scriptErrors.splice(0), []);
});

after(async () => {
  await (await shared)?.kill();
  for (const stop of stops.reverse()) await stop();
  rmSync(directory, { recursive: true, maxRetries: 10 });
});

/** Resolves, with all that the program has said, once a line matches. */
async function start(ready: RegExp, program: string, ...flags: string[]): Promise<string> {
  const child = spawn(program, flags, { stdio: ["pipe", "pipe", "inherit"] });
  const ended = once(child, "exit");
  stops.push(() => (child.kill(), ended));
  let said = "";
  for await (const line of createInterface(child.stdout)) {
    said += `${line}\n`;
    if (ready.test(line)) break;
  }
  assert.match(said, ready, `${program} ended as it started`);
  child.stdout.resume();
  return said;
}

async function startOffice(program: string, ...flags: string[]): Promise<URL> {
  return (office = new URL(/two gates at (\S+)/.exec(await start(/two gates at/, program, ...flags))![1]!));
}

/** Returns the office's address. */
export function startDemo(): Promise<URL> {
  return startOffice(seamline, "demo", "--fast", "--keep", "--app", app);
}

/** Returns the id of each server's process, by its port for browsers. */
export async function startFestival(): Promise<Map<number, number>> {
  const said = await start(/Ctrl-C/, seamline, "up", "--dir", cluster, "--supervised");
  await startOffice(process.execPath, app, "--seamline", seamline, "--cluster", cluster, "--supervised");
  return new Map([...said.matchAll(/browsers at ws:\S+:(\d+).*\(process (\d+)\)/g)].map(([, port, id]) => [Number(port), Number(id)]));
}

export async function command(...words: string[]): Promise<string> {
  return (await promisify(execFile)(seamline, [...words, "--cluster", cluster])).stdout;
}

/** A device in this process, until the test ends. */
export async function openNative(role: string): Promise<Device> {
  const token = await command("token", "--home", "north", "--name", `native-${role}`, "--role", role);
  const device = await Device.open(mkdtempSync(join(directory, "native-")), { token });
  testStops.push(() => device.close());
  return device;
}

export async function whileHung(processes: number[], work: () => Promise<void>): Promise<void> {
  assert(processes.length > 0);
  for (const id of processes) process.kill(id, "SIGSTOP");
  await work().finally(() => processes.forEach((id) => process.kill(id, "SIGCONT")));
}

/** A browser of its own, until the test ends. */
export async function launchOn(profile: string, options?: Parameters<typeof launch>[2]): Promise<Launched> {
  const browser = await launch(KIND, join(directory, profile), options);
  testStops.push(() => browser.kill());
  return browser;
}

/** Opens a tab until the test ends, by default in a browser that the tests share. */
export async function visit(address: string, browser?: Launched, wifi?: Wifi): Promise<Phone> {
  const launched = browser ?? (await (shared ??= launch(KIND, join(directory, "shared"))));
  const page = await (KIND === "firefox" ? launched.browser.newPage() : launched.visit(address));
  if (!browser) testStops.push(() => page.isClosed() || page.close());
  const phone = await Phone.on(page, wifi);
  if (KIND === "firefox") await phone.navigate(`location.replace(${JSON.stringify(address)})`);
  return phone;
}

/** A link to a post, which leads to the office and the servers by a Wi-Fi of its own. That also makes it an origin of its own. */
export async function invite(post: string): Promise<{ link: string; wifi: Wifi }> {
  const wifi = await Wifi.start(Number(office.port));
  testStops.push(() => wifi.stop());
  const response = await fetch(new URL(`/tokens/${post}`, office), { method: "POST", headers: { authorization: `Bearer ${office.hash.slice(1)}` } });
  const [secret, , shown] = (await response.text()).split(".");
  return { link: `${wifi.origin}/?post=${post}#${secret}.${Buffer.from(wifi.webUrl).toString("base64url")}.${shown}`, wifi };
}

/** A new handheld, once it is ready for work. */
export async function enrol(post: string, browser?: Launched): Promise<Phone> {
  const { link, wifi } = await invite(post);
  const phone = await visit(link, browser, wifi);
  await phone.sees(post.endsWith("till") ? /Online · all sent[^]*Main Stage/i : "Online · all sent");
  return phone;
}
