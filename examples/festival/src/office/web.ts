/** Serves the app's files, as any web server could, and tokens to whoever has the office's key. */

import { createHash, timingSafeEqual } from "node:crypto";
import { readFile, readdir } from "node:fs/promises";
import { type IncomingMessage, type Server, type ServerResponse, createServer } from "node:http";
import { extname } from "node:path";
import { POSTS, type Post } from "../programme.js";

const PACKAGE = new URL("../../../", import.meta.url);
const FILES: Record<string, string> = {
  "/": "public/index.html",
  "/outfit.woff2": "node_modules/@fontsource-variable/outfit/files/outfit-latin-wght-normal.woff2",
  "/lit-html.js": "node_modules/lit-html/lit-html.js",
  "/uqr.js": "node_modules/uqr/dist/index.mjs",
  "/jsqr.js": "node_modules/jsqr/dist/jsQR.js",
  "/places.js": "dist/src/places.js",
  "/programme.js": "dist/src/programme.js",
};
const FOLDERS: Record<string, string> = {
  "/": "public/",
  "/page/": "dist/src/page/",
  "/handheld/": "dist/src/handheld/",
  "/seamline/": "node_modules/seamline/dist/src/",
};
const TYPES: Record<string, string> = {
  ".html": "text/html",
  ".css": "text/css",
  ".js": "text/javascript",
  ".mjs": "text/javascript",
  ".svg": "image/svg+xml",
  ".wasm": "application/wasm",
  ".webmanifest": "application/manifest+json",
  ".woff2": "font/woff2",
};

type Site = Map<string, { type: string; content: Buffer }>;

/** The service worker begins with the list of all the others, and a hash of them. So any change makes browsers install it again. */
async function readSite(): Promise<Site> {
  const [files, site, hash] = [{ ...FILES }, new Map() as Site, createHash("sha256")];
  for (const [prefix, folder] of Object.entries(FOLDERS)) {
    for (const name of await readdir(new URL(folder, PACKAGE), { recursive: true })) {
      if (extname(name) in TYPES) files[prefix + name] = folder + name;
    }
  }
  for (const [path, file] of Object.entries(files).sort()) {
    const content = await readFile(new URL(file, PACKAGE));
    site.set(path, { type: TYPES[extname(file)]!, content });
    hash.update(path).update(content);
  }
  const release = `const RELEASE = ${JSON.stringify({ version: hash.digest("hex"), paths: [...site.keys()] })};\n`;
  const script = (await readFile(new URL("dist/src/service-worker.js", PACKAGE), "utf8")).replace("export {};", "");
  return site.set("/service-worker.js", { type: TYPES[".js"]!, content: Buffer.from(release + script) });
}

function digest(text: string): Buffer {
  return createHash("sha256").update(text).digest();
}

export async function serve(key: string, tokenFor: (post: Post) => Promise<string>): Promise<Server> {
  const site = await readSite();
  async function answer({ method, url, headers }: IncomingMessage, response: ServerResponse): Promise<unknown> {
    const path = url!.split("?")[0]!;
    const [file, post] = [site.get(path), POSTS.find(({ id }) => path === `/tokens/${id}`)];
    if (file) return response.writeHead(200, { "content-type": file.type, "cache-control": "no-cache" }).end(file.content);
    if (!post || method !== "POST") return response.writeHead(404).end();
    if (!timingSafeEqual(digest(headers.authorization ?? ""), digest(`Bearer ${key}`))) {
      return response.writeHead(403).end("This page lacks the office's key. Open the whole address that the office has printed.");
    }
    return response.end(await tokenFor(post));
  }
  return createServer((request, response) => answer(request, response).catch((error: Error) => response.writeHead(500).end(error.message)));
}
