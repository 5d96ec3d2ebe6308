/** The SDK's harness for real browsers, which its package does not export. */

import type * as Harness from "../node_modules/seamline/dist/test/browser/browsers.js";

const harness: typeof Harness = await import(new URL("../../node_modules/seamline/dist/test/browser/browsers.js", import.meta.url).href);

export const { launch, PATIENCE_MS } = harness;
export const KIND = harness.KINDS[0]!;
export type Launched = Harness.Launched;
export type Page = Awaited<ReturnType<Launched["visit"]>>;
