/** Loads `crates/node`. */

import { createRequire } from "node:module";
import { type Loader, install } from "./loader.js";

const { RawDevice, borrowed }: Loader = createRequire(import.meta.url)("../seamline.node");

install({ RawDevice, borrowed, pause: () => void Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1) });
