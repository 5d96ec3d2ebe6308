/** A till's takings, beside the whole site's. */

import { type TemplateResult, html, nothing } from "lit-html";
import type { Takings } from "seamline/browser";
import type { Drawers } from "../screens.js";
import { money } from "./handheld.js";

export function takings({ till, own, site }: Drawers): TemplateResult {
  const table = (title: string, source: string, { total, takings }: Takings) =>
    html`<table aria-label=${title}>
      <caption><span>${title}<small>${source}</small></span><b>${money(total)}</b></caption>
      ${takings.map((row) => html`<tr><td>${row.cashier}</td><td>${row.tender}</td><td class="hint">${besides(row)}</td><td>${money(row.total)}</td></tr>`)}
    </table>`;
  const atServers = site?.takings.reduce((sum, row) => sum + (row.till === till ? row.total : 0), 0);
  return html`<div class="body">
    ${table("This till", "from this browser's storage", own)}
    ${site ? table("Whole site", site.short ? "from the servers in reach" : "from the servers", site) : html`<p class="hint">The whole site's takings need a network.</p>`}
    ${atServers === undefined
      ? nothing
      : atServers === own.total
        ? html`<p class="confirmed">The servers' figure for this till matches</p>`
        : html`<p class="notice">The servers have ${money(atServers)} for this till so far.</p>`}
  </div>`;
}

/** A tip is in the drawer, but is not takings. */
function besides({ paid_out, tips }: Takings["takings"][number]): string {
  return [paid_out > 0 && `after ${money(paid_out)} back`, tips && `and ${money(tips)} in tips`].filter(Boolean).join(", ");
}
