/** The first thing that passes a test. */
export async function first<T>(things: AsyncIterable<T>, test: (thing: T) => unknown): Promise<T> {
  for await (const thing of things) if (test(thing)) return thing;
  throw new Error("it ended first");
}
