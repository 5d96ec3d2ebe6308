# tickets-5: a device that was cut off gave old takings as a site's

**How it showed.** The servers had 1500, and a cut-off gateway answered 200 with 500. So did any till that watched the ledger.

**Cause.** A watched ledger was added up from the view, however old.

**Fix.** `Takings::of_site` first makes an empty read, whose answer follows a fresh cut. That covers the gateway, JSON lines and every SDK.

**Cost.** One round trip. Offline, a site's takings are an error even where the ledger is watched, as the guide always said.

**Test.** `true_answers::a_sites_takings_need_a_server_even_where_its_ledger_is_watched`.
