/**
 * Where a till keeps [its step](./till-steps.ts). Other tabs read it from `localStorage`, at once. But a browser writes that to
 * disk only seconds later, and after a crash an old step could ask for a second charge. So IndexedDB has it too.
 *
 * Neither ever has a person's name. A sale or a transfer that is under way keeps its name in [a file](./name-files.ts) until it is over.
 */

import { requestId } from "./handheld.js";
import { NameFiles } from "./name-files.js";
import type { Step } from "./till-steps.js";

interface Saved {
  serial: number;
  step: Step;
  nameFile?: string | undefined;
}

const STORE = "steps";

function result<T>(request: IDBRequest<T>): Promise<T> {
  return new Promise((resolve, reject) => {
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(request.error);
  });
}

/** A step as it is saved. An order's details can be read again from the device. */
export function withoutNames(step: Step): Step {
  const blank = (key: string, value: unknown): unknown => {
    if (key === "name" && typeof value === "string") return "";
    return ["customer", "holder", "notes"].includes(key) && typeof value === "object" ? {} : value;
  };
  return JSON.parse(JSON.stringify(step, blank));
}

/** The part of a step with a name that is yet to be sent, or may have to be sent again. */
function namedPart(step: Step): { name: string } | undefined {
  if (step.at === "tendering") return step.choices;
  if ("handover" in step) return step.handover;
  return step.at !== "counter" && "basket" in step ? step.basket : undefined;
}

export class SavedStep {
  #writingName = Promise.resolve();

  private constructor(
    private readonly key: string,
    private readonly database: IDBDatabase,
    private readonly names: NameFiles,
  ) {}

  /** It goes by the device's id, since a new enrolment must not take over an earlier one's sale. */
  static async open(device: string, post: string): Promise<SavedStep> {
    const opening = indexedDB.open("festival");
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    const saved = new SavedStep(`step/${device}`, await result(opening), await NameFiles.open(post));
    const onDisk: Saved | undefined = await result(saved.database.transaction(STORE).objectStore(STORE).get(saved.key));
    if (onDisk && onDisk.serial > saved.#read().serial) localStorage.setItem(saved.key, JSON.stringify(onDisk));
    await saved.names.removeAllBut((file) => file === saved.#read().nameFile);
    return saved;
  }

  get step(): Step {
    return this.#read().step;
  }

  /** The saved step's name, put back into a step that was read without it. */
  async withName(step: Step): Promise<Step> {
    const { nameFile } = this.#read();
    const named = structuredClone(step);
    const part = namedPart(named);
    if (part && !part.name && nameFile) part.name = await this.names.read(nameFile).catch(() => "");
    return named;
  }

  /** Other tabs have it at once. This resolves when it is on disk, or cannot be: the device then says what is wrong with that. */
  async save(step: Step): Promise<void> {
    const before = this.#read();
    const part = namedPart(step);
    // Every way from one customer to the next leads through a step with no such part.
    const saved: Saved = { serial: before.serial + 1, step: withoutNames(step), nameFile: part && before.nameFile };
    if (part?.name && !saved.nameFile) {
      saved.nameFile = requestId();
      this.#writingName = this.names.write(saved.nameFile, part.name).catch(console.warn);
    }
    localStorage.setItem(this.key, JSON.stringify(saved));
    await new Promise((resolve) => {
      const writing = this.database.transaction(STORE, "readwrite", { durability: "strict" });
      writing.oncomplete = writing.onabort = resolve;
      writing.objectStore(STORE).put(saved, this.key);
    }).catch(console.warn);
    await this.#writingName;
    // Until now, a crash could have brought back the step that needs it.
    if (before.nameFile && !saved.nameFile) await this.names.remove(before.nameFile).catch(console.warn);
  }

  #read(): Saved {
    return JSON.parse(localStorage.getItem(this.key) ?? "null") ?? { serial: 0, step: { at: "counter" } };
  }
}
