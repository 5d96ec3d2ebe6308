/** One till or gate, filling a phone's screen. Its device runs in this browser. */

import { html, render } from "lit-html";
import { Entrance } from "../handheld/gate.js";
import { Handheld } from "../handheld/handheld.js";
import { BoxOffice } from "../handheld/till.js";
import type { Post } from "../programme.js";
import { enrolledPosts, failureToOpen, linkTo, readLink, showStart } from "./enrolment.js";
import { GatePage } from "./gate.js";
import { SavedStep } from "./saved-step.js";
import { TillPage } from "./till.js";

/** Nothing tells a page that a right was recalled, or that a price has changed. */
const REFRESH_INTERVAL_MS = 1000;
const SILENCE_MAX_MS = 5000;

const main = document.querySelector("main")!;

/** Draws what `read` finds, whenever that may have changed. */
function keepShowing<Screen>(handheld: Handheld, read: () => Promise<Screen>, draw: (screen: Screen) => unknown): void {
  let screen: Screen | undefined;
  let watchdog: ReturnType<typeof setTimeout> | undefined;
  const redraw = (): void => void (screen && render(draw(screen), main));
  const show = async (): Promise<void> => {
    watchdog ??= setTimeout(() => document.body.classList.add("stopped"), SILENCE_MAX_MS);
    screen = await read();
    clearTimeout(watchdog);
    watchdog = undefined;
    document.body.classList.remove("stopped");
    redraw();
  };
  // Calls that come while one reading is under way share the next.
  let [last, isQueued] = [Promise.resolve(), false];
  const refresh = (): Promise<void> => {
    if (isQueued) return last;
    isQueued = true;
    return (last = last.then(() => {
      isQueued = false;
      return show().catch(console.warn);
    }));
  };
  handheld.onChange = refresh;
  for (const event of ["redraw", "storage"]) addEventListener(event, redraw);
  setInterval(refresh, REFRESH_INTERVAL_MS);
  void refresh();
}

async function work(post: Post, token: string | undefined): Promise<void> {
  document.title = `${post.title} · Brightwater`;
  render(html`<section class="handheld"><div class="body"><p class="prompt">${token ? "Enrolling." : "Opening."}</p></div></section>`, main);
  const handheld = await Handheld.open(post, token);
  history.replaceState(null, "", linkTo(post));
  if (post.role === "gate") {
    const entrance = await Entrance.open(handheld);
    const page = new GatePage(entrance);
    return keepShowing(handheld, () => entrance.screen(), (screen) => page.draw(screen));
  }
  const office = new BoxOffice(handheld, post.cashier);
  const page = new TillPage(office, await SavedStep.open(handheld.device.id, post.id));
  keepShowing(handheld, () => office.screen(), (screen) => page.draw(screen));
  setInterval(() => page.count(), REFRESH_INTERVAL_MS);
}

// It is missing from a private window of some browsers, and from a page that is not secure.
navigator.serviceWorker?.register("/service-worker.js").catch(console.warn);
addEventListener("hashchange", () => location.reload());

const [{ post: named, token }, enrolled] = [readLink(location.href), await enrolledPosts()];
// The installed app starts with no post in its address.
const post = named ?? (enrolled.length === 1 && location.search === "?installed" ? enrolled[0] : undefined);
if (post && (token || enrolled.includes(post))) {
  await work(post, token).catch((error: Error) => showStart(main, [], failureToOpen(post, error, enrolled.includes(post))));
} else {
  showStart(main, enrolled);
}
