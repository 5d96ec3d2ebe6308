/**
 * An offline-first replicated store that never oversells. Start at {@link Device}, or for ticketing at {@link Till}.
 *
 * Options and answers have the fields of `docs/json-lines.md`, spelled as they are there.
 */

import "./node.js";

export * from "./api.js";
