/** The SDK's own tests, unchanged, in a browser's worker. `suite/` has what stands in for Node's modules there. */

import assert from "node:assert/strict";
import { fileURLToPath } from "node:url";
import { type Plugin, build } from "esbuild";
import { Cluster } from "../../src/testing.js";
import { inBrowsers } from "./site.js";
import type { Outcome } from "./suite/node.js";

const FILES = ["store", "selling", "slips", "box-office", "payments", "sql"];
/** These start a process. */
const ONLY_IN_NODE = /Node then exits/;

const here = (path: string): string => fileURLToPath(new URL(path, import.meta.url));

const standIns: Plugin = {
  name: "stand-ins",
  setup({ onResolve }) {
    onResolve({ filter: /\/src\/(index|browser\/worker)\.js$/ }, () => ({ path: "/src/browser/worker.js", external: true }));
    onResolve({ filter: /^\.\/cluster\.js$/ }, () => ({ path: here("suite/cluster.js") }));
    onResolve({ filter: /^node:/ }, () => ({ path: here("suite/node.js") }));
  },
};

for (const file of FILES) {
  inBrowsers(`${file}.test.ts passes in a worker`, async (site) => {
    const { outputFiles } = await build({
      stdin: { contents: `import "../${file}.test.js"; import { run } from "./suite/node.js"; run(${ONLY_IN_NODE});`, resolveDir: here(".") },
      bundle: true,
      format: "esm",
      write: false,
      logLevel: "error",
      plugins: [standIns],
      banner: { js: "globalThis.process = { env: {} };" },
    });
    // Some tests need a device's name to be its own.
    await using cluster = await Cluster.start();
    cluster.command("import", here("../../../../catalog.csv"));
    cluster.command("cluster", "set-roles", here("../../../test/browser/roles.toml"));
    site.routes["/suite.js"] = (_, response) => response.end(outputFiles[0]!.text);
    site.routes["/token"] = (query, response) => response.end(cluster.token(query.get("name")!, "north", query.get("role")!, { browser: true }));
    const page = await (await site.launch()).visit(site.url);
    const outcomes = await page.evaluate(async () => {
      await navigator.storage.persist();
      const worker = new Worker("/suite.js", { type: "module" });
      return new Promise<Outcome[]>((resolve, reject) => {
        worker.onmessage = ({ data }) => resolve(data);
        worker.onerror = ({ message }) => reject(new Error(message));
      });
    });
    assert(outcomes.length > 0);
    assert.equal(outcomes.flatMap(({ name, failure }) => (failure ? `${name}: ${failure}` : [])).join("\n"), "");
  });
}
