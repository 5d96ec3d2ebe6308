/**
 * Where a till keeps [its step](./till-steps.ts). Other tabs read it from `localStorage`, at once. But a browser writes that to
 * disk only seconds later, and after a crash an old step could ask for a second charge. So IndexedDB has it too.
 */

import type { Step } from "./till-steps.js";

interface Saved {
  serial: number;
  step: Step;
}

const STORE = "steps";

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

export class SavedStep {
  private constructor(
    private readonly key: string,
    private readonly database: IDBDatabase,
  ) {}

  /** It goes by the device's id, since a new enrolment must not take over an earlier one's sale. */
  static async open(device: string): Promise<SavedStep> {
    const opening = indexedDB.open("festival");
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    const saved = new SavedStep(`step/${device}`, await result(opening));
    const onDisk: Saved | undefined = await result(saved.database.transaction(STORE).objectStore(STORE).get(saved.key));
    if (onDisk && onDisk.serial > saved.#read().serial) localStorage.setItem(saved.key, JSON.stringify(onDisk));
    return saved;
  }

  get step(): Step {
    return this.#read().step;
  }

  /** Other tabs have it at once. This resolves when it is on disk, or cannot be: the device then says what is wrong with that. */
  async save(step: Step): Promise<void> {
    const saved: Saved = { serial: this.#read().serial + 1, step };
    localStorage.setItem(this.key, JSON.stringify(saved));
    await new Promise((resolve) => {
      const writing = this.database.transaction(STORE, "readwrite", { durability: "strict" });
      writing.oncomplete = writing.onabort = resolve;
      writing.objectStore(STORE).put(saved, this.key);
    }).catch(console.warn);
  }

  #read(): Saved {
    return JSON.parse(localStorage.getItem(this.key) ?? "null") ?? { serial: 0, step: { at: "counter" } };
  }
}
