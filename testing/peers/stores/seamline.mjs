// Three servers with mutual TLS. A receipt means two disks.
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";

import { Device } from "../../../sdk/typescript/dist/src/index.js";
import { BOOKS, PAGE_SQL, productBatches, saleRows } from "../data.mjs";
import { launch, SERVER_CORES } from "../processes.mjs";

export async function serve(folder) {
  const cluster = launch(SERVER_CORES, [process.env.SEAMLINE, "up", "--supervised", "--dir", folder], { stdio: ["pipe", "pipe", "ignore"] });
  await once(cluster.stdout, "data");
  return folder;
}

export function admit(folder, cluster, name) {
  if (existsSync(folder)) return undefined;
  return execFileSync(process.env.SEAMLINE, ["token", "--cluster", cluster, "--home", "north", "--role", "operator", "--name", name]).toString();
}

export async function open(folder, token) {
  const device = await Device.open(folder, { token });
  const site = device.home;
  const add = (products) => device.transact((group) => products.forEach((each) => group.put(site, `product/${each.id}`, each)));
  const count = (prefix) => {
    let total = 0;
    let rows = [];
    do {
      const after = rows.at(-1)?.key;
      rows = device.read((view) => view.scan(site, prefix, { after, limit: 2000 }));
      total += rows.length;
    } while (rows.length > 0);
    return total;
  };
  return {
    close: () => device.close(),
    connect: () => device.sync(),
    disconnect: () => device.setOffline(true),
    sell: (id) => device.transact((group) => Object.entries(saleRows(id)).forEach(([book, row]) => group.put(site, `${book}/${id}`, row))),
    async upload() {
      device.setOffline(false);
      await device.received();
    },
    async countSales() {
      await device.watch(site, "gate/");
      return count("gate/");
    },
    async onSale(listener) {
      for (const book of BOOKS) await device.watch(site, `${book}/`);
      void (async () => {
        for await (const change of device.live({ scope: site, prefix: "gate/" })) for (const row of change.rows) listener(row.value);
      })();
    },
    async publishProducts() {
      for (const batch of productBatches()) await add(batch);
      await device.received();
    },
    fetchProducts: () => device.watch(site, "product/"),
    countProducts: () => count("product/"),
    index: () =>
      device.declareTable("products", {
        prefix: "product/",
        columns: { aisle: "integer", price: "integer", blurb: "text" },
        indexes: [["aisle", "price"]],
      }),
    page: () => device.sql(PAGE_SQL),
    addProduct: (each) => add([each]),
    onPage(listener) {
      void (async () => {
        for await (const page of device.liveSql(PAGE_SQL)) listener(page);
      })();
    },
  };
}
