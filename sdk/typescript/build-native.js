// Builds crates/node, and puts its library where the SDK loads it from.
// SEAMLINE_ADDON names a library that is already built, as after a build of the whole workspace.

import { execFileSync } from "node:child_process";
import { copyFileSync, mkdirSync, renameSync } from "node:fs";
import { fileURLToPath } from "node:url";

function build() {
  const command = ["build", "--release", "--locked", "-p", "seamline-node", "--message-format=json-render-diagnostics"];
  const output = execFileSync("cargo", command, { encoding: "utf8", stdio: ["ignore", "pipe", "inherit"], maxBuffer: Infinity });
  const messages = output.trim().split("\n").map((line) => JSON.parse(line));
  return messages.findLast((message) => message.target?.name === "seamline_node").filenames[0];
}

process.chdir(fileURLToPath(new URL(".", import.meta.url)));
mkdirSync("dist", { recursive: true });
// Writing over a library would crash any process that has it loaded.
copyFileSync(process.env.SEAMLINE_ADDON ?? build(), "dist/seamline.node.new");
renameSync("dist/seamline.node.new", "dist/seamline.node");
