// PouchDB on LevelDB, and one CouchDB with no TLS and no login.
import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { Agent } from "node:http";

import LevelDown from "leveldown";
import find from "pouchdb-find";
import PouchDB from "pouchdb-node";

import { PAGE_ROWS, productBatches, saleRows } from "../data.mjs";
import { launch, SERVER_CORES, unusedPort, whenUp } from "../processes.mjs";

PouchDB.plugin(find);

export async function serve(folder) {
  const port = await unusedPort();
  const settings = ["[couchdb]", "single_node = true", `database_dir = ${folder}`, `view_index_dir = ${folder}`];
  settings.push("[chttpd]", "bind_address = 127.0.0.1", `port = ${port}`, "[admins]", "peers = peers", "[log]", "level = none");
  writeFileSync(`${folder}/couch.ini`, `${settings.join("\n")}\n`);
  // With no node name Erlang opens no port of its own. Its schedulers must not spin on two cores.
  writeFileSync(`${folder}/erlang.args`, "-noinput\n+SDio 16\n+sbwt none\n+sbwtdcpu none\n+sbwtdio none\n");
  const files = { COUCHDB_ARGS_FILE: `${folder}/erlang.args`, COUCHDB_INI_FILES: `${process.env.COUCHDB}/etc/default.ini ${folder}/couch.ini` };
  launch(SERVER_CORES, [`${process.env.COUCHDB}/bin/couchdb`], { env: { ...process.env, ...files, HOME: folder } });
  const url = `http://127.0.0.1:${port}/shop`;
  const put = { method: "PUT", headers: { authorization: `Basic ${btoa("peers:peers")}` } };
  await whenUp(`${url}?q=1`, put);
  await whenUp(`${url}/_security`, { ...put, body: "{}" });
  return url;
}

export function admit(folder, url) {
  mkdirSync(folder, { recursive: true });
  return url;
}

// PouchDB never syncs its disk, and has no option for it. The others sync each commit, so it is made to for a sale or a new product.
// Its indexes and checkpoints are written afterwards, and stay unsynced.
let ownWrites = 0;
const writeBatch = LevelDown.prototype._batch;
LevelDown.prototype._batch = function (operations, options, callback) {
  writeBatch.call(this, operations, { ...options, sync: ownWrites > 0 }, callback);
};

function durably(write) {
  ownWrites += 1;
  return write().finally(() => (ownWrites -= 1));
}

export async function open(folder, url) {
  const local = new PouchDB(`${folder}/client`);
  // Left to itself, it opens a connection for each request.
  const agent = new Agent({ keepAlive: true });
  const server = new PouchDB(url, { skip_setup: true, fetch: (address, request) => PouchDB.fetch(address, { ...request, agent }) });
  await local.info();
  const document = (each) => ({ _id: `product/${each.id}`, ...each });
  const page = async () => (await local.find({ selector: { aisle: 0, price: { $gte: 0 } }, sort: ["aisle", "price"], limit: PAGE_ROWS })).docs;
  return {
    close: () => local.close(),
    connect: () => once(local.replicate.to(server, { live: true, checkpoint: "source" }), "paused"),
    disconnect() {},
    sell: (id) => durably(() => local.bulkDocs(Object.entries(saleRows(id)).map(([book, row]) => ({ _id: `${book}/${id}`, ...row })))),
    async upload() {
      await local.replicate.to(server, { batch_size: 2000 });
    },
    countSales: async () => (await server.allDocs({ startkey: "gate/", endkey: "gate0" })).rows.length,
    async onSale(listener) {
      local.changes({ since: "now", live: true, include_docs: true }).on("change", (change) => {
        if (change.id.startsWith("gate/")) listener(change.doc);
      });
      await once(local.replicate.from(server, { live: true, checkpoint: "target", batch_size: 1000 }), "paused");
    },
    async publishProducts() {
      for (const batch of productBatches()) await server.bulkDocs(batch.map(document));
    },
    async fetchProducts() {
      await local.replicate.from(server, { batch_size: 2000, checkpoint: "target" });
    },
    countProducts: async () => (await local.info()).doc_count,
    index: () => local.createIndex({ index: { fields: ["aisle", "price"] } }),
    page,
    addProduct: (each) => durably(() => local.put(document(each))),
    onPage(listener) {
      local.changes({ since: "now", live: true }).on("change", async () => listener(await page()));
    },
  };
}
