// Starts programs on given cores, and ends them.
import { spawn } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

export const SERVER_CORES = process.env.SERVER_CORES ?? "0,1";
export const CLIENT_CORES = process.env.CLIENT_CORES ?? "2,3";
const groups = new Map();

/** Each program leads a process group, so that its own children end with it. */
export function launch(cores, command, options = {}) {
  const child = spawn("taskset", ["--cpu-list", cores, ...command], { stdio: "ignore", detached: true, ...options });
  groups.set(child.pid, once(child, "exit").finally(() => groups.delete(child.pid)));
  return child;
}

export function endAll() {
  for (const id of groups.keys()) process.kill(-id, "SIGKILL");
  return Promise.all(groups.values());
}

export async function unusedPort() {
  const listener = createServer().listen(0, "127.0.0.1");
  await once(listener, "listening");
  const { port } = listener.address();
  await once(listener.close(), "close");
  return port;
}

/** Repeats a request for up to a minute, until a server that is starting takes it. */
export async function whenUp(url, request) {
  for (let tries = 0; tries < 300; tries += 1) {
    const answer = await fetch(url, request).catch(() => undefined);
    if (answer && answer.status < 500) return answer;
    await sleep(200);
  }
  throw new Error(`nothing answers at ${url}`);
}
