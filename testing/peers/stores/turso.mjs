// The sync server of Turso's command line: one server, with no TLS and no login.
import { mkdirSync } from "node:fs";
import { createRequire } from "node:module";
import { setTimeout as sleep } from "node:timers/promises";

import { connect } from "@tursodatabase/sync";

import { BOOKS, PAGE_SQL, productBatches, saleRows } from "../data.mjs";
import { launch, SERVER_CORES, unusedPort, whenUp } from "../processes.mjs";

export async function serve(folder) {
  const address = `127.0.0.1:${await unusedPort()}`;
  const program = createRequire(import.meta.url).resolve(`@tursodatabase/cli-linux-${process.arch}-gnu/tursodb`);
  launch(SERVER_CORES, [program, `${folder}/server.db`, "--sync-server", address]);
  const url = `http://${address}`;
  await whenUp(url, { method: "OPTIONS" });
  const founder = await connect({ path: `${folder}/founder.db`, url });
  for (const book of BOOKS) await founder.exec(`CREATE TABLE ${book}_book (id TEXT PRIMARY KEY, json TEXT)`);
  await founder.exec("CREATE TABLE products (id TEXT PRIMARY KEY, aisle INTEGER, price INTEGER, blurb TEXT)");
  await founder.push();
  await founder.close();
  return url;
}

export function admit(folder, url) {
  mkdirSync(folder, { recursive: true });
  return url;
}

/** A new client downloads the whole database as it opens. */
export async function open(folder, url) {
  const database = await connect({ path: `${folder}/client.db`, url, pushOperationsThreshold: 4000 });
  const prepared = {};
  const statement = async (sql) => (prepared[sql] ??= await database.prepare(sql));
  const count = async (table) => (await (await statement(`SELECT count(*) AS total FROM ${table}`)).get()).total;
  const page = async () => (await statement(PAGE_SQL)).all();
  const add = async (products) => {
    const insert = await statement(`INSERT INTO products VALUES ${products.map(() => "(?, ?, ?, ?)").join()}`);
    await insert.run(products.flatMap((each) => [each.id, each.aisle, each.price, each.blurb]));
  };
  let isConnected = false;
  let pageListener;
  // A connection has one transaction at a time.
  let lastSale = Promise.resolve();
  const save = async (id, rows) => {
    await database.exec("BEGIN");
    for (const book of BOOKS) await (await statement(`INSERT INTO ${book}_book VALUES (?, ?)`)).run(id, JSON.stringify(rows[book]));
    await database.exec("COMMIT");
    if (isConnected) await database.push();
  };
  return {
    close: () => database.close(),
    connect: () => (isConnected = true),
    disconnect: () => (isConnected = false),
    sell(id) {
      const rows = saleRows(id);
      lastSale = lastSale.then(() => save(id, rows));
      return lastSale;
    },
    upload: () => database.push(),
    countSales: () => count("gate_book"),
    // This server holds no pull open, so the gate asks again every 2 ms.
    async onSale(listener) {
      const newer = await statement("SELECT rowid AS position, json FROM gate_book WHERE rowid > ? ORDER BY rowid");
      void (async () => {
        let seen = 0;
        while (true) {
          const rows = (await database.pull()) ? await newer.all(seen) : await sleep(2, []);
          for (const row of rows) listener(JSON.parse(row.json));
          seen = rows.at(-1)?.position ?? seen;
        }
      })();
    },
    async publishProducts() {
      for (const batch of productBatches()) {
        await add(batch);
        await database.push();
      }
    },
    fetchProducts() {},
    countProducts: () => count("products"),
    index: () => database.exec("CREATE INDEX IF NOT EXISTS cheapest ON products (aisle, price)"),
    page,
    // It has no live queries, so the writer asks again.
    async addProduct(each) {
      await add([each]);
      pageListener(await page());
    },
    onPage: (listener) => (pageListener = listener),
  };
}
