// Gives each store the same work, in turn, and prints a table with every run's figures. See README.md.
import { once } from "node:events";
import { mkdirSync, mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

import { CLIENT_CORES, endAll, launch } from "./processes.mjs";

const CLIENT = fileURLToPath(new URL("client.mjs", import.meta.url));
const JOB_LIMIT_MS = 600_000;

/** Starts a client. `next` gives its next message, and fails if the client does. */
function startClient(job) {
  const child = launch(CLIENT_CORES, [process.execPath, CLIENT, JSON.stringify(job)], { stdio: ["ignore", 2, 2, "ipc"], timeout: JOB_LIMIT_MS });
  const exit = once(child, "exit");
  const failure = exit.then(([code, signal]) => (code === 0 ? new Promise(() => {}) : Promise.reject(new Error(`${job.store} failed at ${job.job}: ${signal ?? code}`))));
  failure.catch(() => {});
  const next = async () => (await Promise.race([once(child, "message"), failure]))[0];
  return { next, go: () => child.send("go"), figures: async () => (await Promise.all([next(), exit]))[0] };
}

async function tapToGate(start, label, processes, tills) {
  const gate = start("gate", "gate", { label, sales: processes * tills.count * tills.periods });
  await gate.next();
  const sellers = Array.from({ length: processes }, (_, number) => start("tills", `tills-${number}`, tills));
  await Promise.all(sellers.map((seller) => seller.next()));
  for (const client of [gate, ...sellers]) client.go();
  return gate.figures();
}

const TRIALS = [
  (start) => start("commit", "till").figures(),
  (start) => tapToGate(start, "shown elsewhere, 1 till", 1, { count: 1, periods: 200, periodMs: 100 }),
  (start) => tapToGate(start, "shown elsewhere, 50 tills", 2, { count: 25, periods: 15, periodMs: 1000 }),
  async (start) => ({ ...(await start("backlog", "till").figures()), ...(await start("countSales", "office").figures()) }),
  async (start) => {
    await start("publish", "office").figures();
    return { ...(await start("firstSync", "reader").figures()), ...(await start("query", "reader").figures()) };
  },
];

async function onNewServer(store, trial) {
  const folder = mkdtempSync(`${tmpdir()}/peers-`);
  try {
    mkdirSync(`${folder}/server`);
    const server = await (await import(`./stores/${store}.mjs`)).serve(`${folder}/server`);
    return await trial((job, name, settings) => startClient({ store, server, folder, job, name, ...settings }));
  } finally {
    await endAll();
    rmSync(folder, { recursive: true, maxRetries: 5 });
  }
}

for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, endAll);
const { values } = parseArgs({ options: { runs: { type: "string", default: "3" }, stores: { type: "string", default: "seamline,turso,pouchdb" } } });
const stores = values.stores.split(",");
const table = {};
for (let run = 0; run < Number(values.runs); run += 1) {
  for (const trial of TRIALS) {
    for (const store of stores) {
      for (const [label, figure] of Object.entries(await onNewServer(store, trial))) {
        table[label] ??= Object.fromEntries(stores.map((each) => [each, []]));
        table[label][store].push(Number(figure.toPrecision(3)));
      }
    }
  }
}
console.log(`| | ${stores.join(" | ")} |\n| --- |${" ---: |".repeat(stores.length)}`);
for (const [label, figures] of Object.entries(table)) console.log(`| ${label} | ${stores.map((store) => figures[store].join("; ")).join(" | ")} |`);
