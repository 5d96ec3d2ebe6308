/** An entrance. It judges a code by its signature and by what its own device has heard, so it needs no network. */

import { Gate, type Ticket } from "seamline/browser";
import { each } from "../places.js";
import { DAY } from "../programme.js";
import type { GateScreen, Judged } from "../screens.js";
import type { Handheld } from "./handheld.js";

export class Entrance {
  #list: Pick<GateScreen, "admitted" | "flagged"> = { admitted: 0, flagged: [] };

  private constructor(
    readonly handheld: Handheld,
    private readonly gate: Gate,
  ) {}

  static async open(handheld: Handheld): Promise<Entrance> {
    const entrance = new Entrance(handheld, await Gate.open(handheld.device, DAY));
    void handheld.keepUp("follow the list", () => entrance.#follow());
    return entrance;
  }

  /** A scan that is repeated under its id gets the first verdict. */
  scan(id: string, code: string): Promise<Judged> {
    return this.handheld.insist(() => this.gate.scan(code, { scan: id }));
  }

  async screen(): Promise<GateScreen> {
    return { ...(await this.handheld.screen()), ...this.#list };
  }

  async #follow(): Promise<void> {
    const news = await this.gate.follow();
    while (!(await news.next()).done) {
      const tickets = (await this.gate.tickets()).filter((ticket) => "scans" in ticket);
      const admitted = tickets.reduce((sum, ticket) => sum + each(ticket.inside).length, 0);
      this.#list = { admitted, flagged: tickets.flatMap(flags) };
      this.handheld.onChange();
    }
  }
}

/** A scan is also `flagged` if its ticket has been refunded since, so only one that `repeats` is a second entry. */
function flags({ sale, lines, scans }: Ticket): GateScreen["flagged"] {
  const flagged = scans.filter((scan) => scan.flagged && scan.verdict === "admitted");
  const kind = flagged.some((scan) => scan.repeats) ? "twice" : "void";
  const places = flagged.flatMap((scan) => (scan.repeats || kind === "void" ? each(scan.places) : []));
  return places.length > 0 ? [{ id: `${sale}/${kind}/${places.length}`, kind, what: describe(lines, places) }] : [];
}

/** What some places are for. Until its sale arrives, a ticket has scans and no lines. */
function describe(lines: Ticket["lines"], places: number[]): string {
  const flagged = lines.filter((line) => each(line.places).some((place) => places.includes(place)));
  // A transfer leaves two lines for one seat.
  return [...new Set(flagged.map((line) => [line.item, ...line.seats].join(" ")))].join(", ") || "A ticket sold offline";
}
