/** An app's own worker, with procedures that also put it in trouble. */

import { type Device, serve } from "../../src/browser/worker.js";

interface Filler {
  getSize(): number;
  truncate(bytes: number): void;
  write(bytes: Uint8Array, options: { at: number }): number;
  close(): void;
}

async function openFiller(): Promise<Filler> {
  const file = await (await navigator.storage.getDirectory()).getFileHandle("filler", { create: true });
  return (file as unknown as { createSyncAccessHandle(): Promise<Filler> }).createSyncAccessHandle();
}

export const procedures = {
  /** Takes a locker unless somebody has it. */
  async take(device: Device, locker: string, owner: string): Promise<boolean> {
    const { value } = await device.transact((tx) => tx.get("north", locker) === undefined && (tx.put("north", locker, owner), true));
    return value;
  },

  /** The module panics when it cannot ask for its next run. */
  panic(device: Device): Promise<void> {
    MessagePort.prototype.postMessage = () => {
      throw new Error("out of order");
    };
    return new Promise(() => setInterval(() => device.status(), 1));
  },

  /** Does nothing at all, as in a frozen tab, until the site answers. */
  freeze(): void {
    const request = new XMLHttpRequest();
    request.open("GET", "/thaw", false);
    request.send();
  },

  /** Has another file of the origin take all that is left of its quota. */
  async fillQuota(): Promise<void> {
    const filler = await openFiller();
    for (let bytes = 1 << 20; bytes >= 1; bytes /= 4) {
      try {
        while (filler.write(new Uint8Array(bytes), { at: filler.getSize() }) === bytes);
      } catch {
        // Smaller pieces may still fit.
      }
    }
    filler.close();
  },
};

serve(procedures);
