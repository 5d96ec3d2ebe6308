/** What `scripts/build-browser` makes of `crates/browser`. */

import type { Closures } from "../loader.js";

export default function load(): Promise<{ seamline_run_slow_job(): void }>;
export function prepare(onPanic: (message: string) => void, startSlowJob?: () => void): void;
export function mount(name: string, folder: FileSystemDirectoryHandle): Promise<boolean>;
export function unmount(name: string): void;
export function pause(): void;
export function borrowed(call: string): string;
export class RawDevice {
  constructor(ring: () => void);
  start(id: number, request: string, closures: Closures): string | undefined;
  turn(closures: Closures): string[];
  free(): void;
}
