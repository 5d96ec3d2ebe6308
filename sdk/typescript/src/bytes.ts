/** Bytes and text. Where there is a `Buffer`, it is faster, and a row's bytes are one. */

const HEX = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

export function toUtf8(text: string): Uint8Array {
  return globalThis.Buffer?.from(text) ?? new TextEncoder().encode(text);
}

export function toHex(bytes: Uint8Array): string {
  return globalThis.Buffer?.from(bytes).toString("hex") ?? Array.from(new Uint8Array(bytes), (byte) => HEX[byte]).join("");
}

export function fromHex(hex: string): Uint8Array {
  return globalThis.Buffer?.from(hex, "hex") ?? new Uint8Array(hex.length / 2).map((_, at) => parseInt(hex.slice(2 * at, 2 * at + 2), 16));
}
