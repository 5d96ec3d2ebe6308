/** An entrance. It judges a code by its signature and by what its own device has heard, so it needs no network. */

import { Gate, type Ticket, type Units } from "seamline";
import { DAY, labelOf } from "../programme.js";
import type { GateScreen, Judged } from "../screens.js";
import type { Handheld } from "./handheld.js";

export class Entrance {
  private constructor(
    readonly handheld: Handheld,
    private readonly gate: Gate,
  ) {}

  static async open(handheld: Handheld): Promise<Entrance> {
    return new Entrance(handheld, await Gate.open(handheld.device, DAY));
  }

  scan({ code }: { code: string }): Promise<Judged> {
    return this.gate.scan(code);
  }

  async screen(): Promise<GateScreen> {
    const tickets = (await this.gate.tickets()).filter((ticket) => "scans" in ticket);
    const admitted = tickets.reduce((sum, ticket) => sum + each(ticket.inside).length, 0);
    const flagged = tickets.filter((ticket) => ticket.scans.some((scan) => scan.flagged && scan.verdict === "admitted"));
    return { ...this.handheld.screen(), admitted, flagged: flagged.map((ticket) => ({ sale: ticket.sale, what: describe(ticket) })) };
  }
}

/** What the flagged scans were for. Until its sale arrives, a ticket has scans and no lines. */
function describe({ lines, scans }: Ticket): string {
  const places = scans.flatMap((scan) => (scan.flagged ? each(scan.places) : []));
  const flagged = lines.filter((line) => each(line.places).some((place) => places.includes(place)));
  return flagged.map((line) => [labelOf(line.item), ...line.seats].join(" ")).join(", ") || "A ticket sold offline";
}

function each(places: Units): number[] {
  return places.flatMap(([first, count]) => Array.from({ length: count }, (_, index) => first + index));
}
