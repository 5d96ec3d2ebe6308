/** Drawing a QR code, and reading one from a photograph. */

import { type TemplateResult, html, svg } from "lit-html";
import { encode } from "uqr";

declare const jsQR: (pixels: Uint8ClampedArray, width: number, height: number) => { data: string } | null;

/** A camera gives more pixels than a code needs, and they take long to search. */
const PHOTO_SIDE_MAX = 1600;

export function qrCode(text: string, ecc: "L" | "M"): TemplateResult {
  const { data, size } = encode(text, { ecc, border: 4 });
  const path = data.flatMap((row, y) => row.map((isDark, x) => (isDark ? `M${x} ${y}h1v1h-1z` : ""))).join("");
  return html`<svg role="img" aria-label="QR code" viewBox="0 0 ${size} ${size}" shape-rendering="crispEdges">${svg`<path d=${path} />`}</svg>`;
}

export async function readPhoto(file: File): Promise<string> {
  const photo = await createImageBitmap(file);
  const scale = Math.min(1, PHOTO_SIDE_MAX / Math.max(photo.width, photo.height));
  const width = Math.round(photo.width * scale);
  const height = Math.round(photo.height * scale);
  const canvas = new OffscreenCanvas(width, height).getContext("2d")!;
  canvas.drawImage(photo, 0, 0, width, height);
  const found = jsQR(canvas.getImageData(0, 0, width, height).data, width, height);
  if (!found) throw new Error("There is no QR code in that picture.");
  return found.data;
}
