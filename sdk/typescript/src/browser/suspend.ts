/** How slow work in the module lets the event loop run. `crates/platform/src/browser/slow.rs` imports this file by its path. */

interface PromiseIntegration {
  Suspending: new (wait: () => Promise<void>) => unknown;
  promising(exported: () => void): () => Promise<void>;
}

export const jspi = "Suspending" in WebAssembly ? (WebAssembly as unknown as PromiseIntegration) : undefined;

const { port1, port2 } = new MessageChannel();
const tasks: (() => void)[] = [];
port1.onmessage = () => tasks.shift()!();

/** Runs a task after those that are waiting. A timeout of zero would take 4 ms. */
export function soon(task: () => void): void {
  tasks.push(task);
  port2.postMessage(null);
}

export const suspend = jspi ? new jspi.Suspending(() => new Promise(soon)) : () => {};
