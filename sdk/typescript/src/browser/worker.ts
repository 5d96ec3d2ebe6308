/**
 * For an app's own dedicated worker: the API that Node has, and {@link serve}, which gives it to pages.
 *
 * A directory is a name in the origin's storage. `docs/browser.md` is the guide.
 */

import "./module.js";

export * from "../api.js";
export { serve } from "./serve.js";
export type { Procedures } from "./session.js";
