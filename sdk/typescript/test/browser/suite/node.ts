/** What the SDK's tests import from Node, for a worker. */

// The slash names the package, which is Node's own module made for browsers.
// @ts-expect-error: it has no types
import assert from "assert/";

export interface Outcome {
  name: string;
  failure?: string;
}

type Body = (context: { after(step: () => unknown): void }) => unknown;

const tests: [string, Body][] = [];

export default assert.strict;

export function test(name: string, body: Body): void {
  tests.push([name, body]);
}

/** Runs the tests that have been declared, and posts how they went. */
export async function run(leftOut: RegExp): Promise<void> {
  const outcomes: Outcome[] = [];
  for (const [name, body] of tests.filter(([name]) => !leftOut.test(name))) {
    const steps: (() => unknown)[] = [];
    try {
      await body({ after: (step) => steps.push(step) });
      outcomes.push({ name });
    } catch (error) {
      outcomes.push({ name, failure: `${error}\n${(error as Error).stack}` });
    }
    for (const step of steps) await step();
  }
  postMessage(outcomes);
}

export function setTimeout(delay_ms: number): Promise<void> {
  return new Promise((wake) => globalThis.setTimeout(wake, delay_ms));
}

/** A worker has only one realm. */
export function runInNewContext(code: string, globals: Record<string, unknown>): unknown {
  return new Function(...Object.keys(globals), `return ${code}`)(...Object.values(globals));
}

export function execFileSync(): never {
  throw new Error("a browser starts no process");
}
