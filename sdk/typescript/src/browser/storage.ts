/** Where a device is kept: the folder `seamline/NAME` of the origin's private file system. */

import { SeamlineError } from "../errors.js";

const NAME_LENGTH_MAX = 200;
/** An empty file, made once the device has first opened. */
const ENROLLED = "enrolled";
/** Of the pool in `crates/platform/src/browser/opfs.rs`. */
const FIRST_FILE = "0";

/** What a page should tell its user where storage is not persistent. */
export const MAY_VANISH = "This browser may delete what the device has saved. So it sells only while online, and only a receipt is final.";

/** A name as its folder has it. */
export function escaped(name: string): string {
  const folder = typeof name === "string" ? encodeURIComponent(name).replaceAll(".", "%2E") : "";
  if (folder.length > 0 && folder.length <= NAME_LENGTH_MAX) return folder;
  throw new SeamlineError("bad_request", `a device's name in a browser is text of 1 to ${NAME_LENGTH_MAX} plain letters`);
}

export async function folderOf(name: string): Promise<FileSystemDirectoryHandle> {
  return (await allFolders()).getDirectoryHandle(escaped(name), { create: true });
}

export async function noteEnrolled(folder: FileSystemDirectoryHandle): Promise<void> {
  await folder.getFileHandle(ENROLLED, { create: true });
}

/**
 * Gives a check of whether the folder still has a device's files, which throws if nobody can tell. Once a site's data has been
 * cleared, Chromium lets a worker go on writing to files that are in no folder. Checks that are asked for together share one
 * look, which begins after them.
 */
export function presenceOf(folder: FileSystemDirectoryHandle): () => Promise<boolean> {
  let last: Promise<unknown> = Promise.resolve();
  let next: Promise<boolean> | undefined;
  const isFound = (): Promise<boolean> => folder.getFileHandle(FIRST_FILE).then(() => true, () => false);
  const look = async (): Promise<boolean> => {
    next = undefined;
    // On a full disk Chromium may find no file for a while. It then makes no folder either.
    return (await isFound()) || allFolders().then(isFound);
  };
  return () => (next ??= last = last.then(look, look));
}

export async function isEnrolled(name: string): Promise<boolean> {
  const folder = (await allFolders()).getDirectoryHandle(escaped(name));
  return folder.then((found) => found.getFileHandle(ENROLLED)).then(() => true, ifMissing(false));
}

export async function removeFolder(name: string): Promise<void> {
  await (await allFolders()).removeEntry(escaped(name), { recursive: true }).catch(ifMissing(undefined));
}

export function inUse(name: string): SeamlineError {
  return new SeamlineError("rejected", `${name} is already open, in this tab or another: close that device first`);
}

/** A worker that has just ended keeps its files for a moment. So this repeats an attempt until it returns true. */
export async function onceFree(name: string, attempt: () => Promise<boolean>): Promise<void> {
  for (let pause_ms = 5; !(await attempt()); pause_ms *= 1.5) {
    if (pause_ms > 4000) throw inUse(name);
    await new Promise((wake) => setTimeout(wake, pause_ms));
  }
}

export function checkSupported(): void {
  if (globalThis.navigator?.locks && navigator.storage?.getDirectory !== undefined) return;
  throw new SeamlineError("rejected", "a device needs a browser's private files and locks: serve the page over HTTPS, or from localhost");
}

async function allFolders(): Promise<FileSystemDirectoryHandle> {
  checkSupported();
  try {
    return await (await navigator.storage.getDirectory()).getDirectoryHandle("seamline", { create: true });
  } catch (error) {
    throw new SeamlineError("failed", `the browser gives this page no files (${error}): use a window that is not private, with room on its disk`);
  }
}

function ifMissing<T>(value: T): (error: DOMException) => T {
  return (error) => {
    if (error.name !== "NotFoundError") throw error;
    return value;
  };
}
