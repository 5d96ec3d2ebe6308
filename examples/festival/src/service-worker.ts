/**
 * Keeps all of the app's files, so that it loads with no network. A new release is fetched whole in the background, and takes
 * over once every tab is closed. So a page and its worker are never of two releases.
 */

/** The office puts it before this file. */
declare const RELEASE: { version: string; paths: string[] };
/** TypeScript cannot have a worker's types beside a page's. */
declare const self: {
  clients: { claim(): Promise<void> };
  addEventListener(type: "install" | "activate", listener: (event: { waitUntil(work: Promise<unknown>): void }) => void): void;
  addEventListener(type: "fetch", listener: (event: { request: Request; respondWith(response: Promise<Response>): void }) => void): void;
};

self.addEventListener("install", (event) => event.waitUntil(caches.open(RELEASE.version).then((cache) => cache.addAll(RELEASE.paths))));

self.addEventListener("activate", (event) => {
  const dropOthers = caches.keys().then((names) => Promise.all(names.map((name) => name !== RELEASE.version && caches.delete(name))));
  event.waitUntil(Promise.all([dropOthers, self.clients.claim()]));
});

self.addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (origin !== location.origin || !RELEASE.paths.includes(pathname)) return;
  event.respondWith(caches.match(pathname, { cacheName: RELEASE.version }).then((kept) => kept ?? fetch(event.request)));
});

export {};
