/** How a browser becomes a handheld: by a link from the office, or by the QR code of that link. */

import { type TemplateResult, html, nothing, render } from "lit-html";
import { Device } from "seamline/browser";
import { POSTS, type Post } from "../programme.js";
import { readPhoto } from "./qr.js";

/** The token is after the `#`, which a browser sends to no web server. */
export function linkTo(post: Post, token?: string): string {
  return `${location.origin}/?post=${post.id}${token ? `#${token}` : ""}`;
}

export function readLink(link: string): { post: Post | undefined; token: string | undefined } {
  const { searchParams, hash } = new URL(link, location.origin);
  return { post: POSTS.find(({ id }) => id === searchParams.get("post")), token: hash.slice(1) || undefined };
}

export async function enrolledPosts(): Promise<Post[]> {
  const exist = await Promise.all(POSTS.map(({ id }) => Device.exists(id).catch(() => false)));
  return POSTS.filter((_, index) => exist[index]);
}

/** The first screen of a browser that works no post yet, or several. */
export function showStart(main: HTMLElement, posts: Post[], trouble: unknown = nothing): void {
  const follow = async (link: string | Promise<string>): Promise<void> => {
    try {
      const { post, token } = readLink((await link).trim());
      if (!post || !token) throw new Error("That is not a link from the office.");
      // Going to an address that differs only after its # loads nothing.
      history.replaceState(null, "", linkTo(post, token));
      location.reload();
    } catch (error) {
      showStart(main, posts, html`<p class="notice" role="alert">${(error as Error).message}</p>`);
    }
  };
  const photographed = ({ target }: { target: HTMLInputElement }): unknown => follow(readPhoto(target.files![0]!).finally(() => (target.value = "")));
  const pasted = ({ key, target }: KeyboardEvent & { target: HTMLInputElement }): unknown => key === "Enter" && follow(target.value);
  const page = html`<section class="handheld">
    <div class="body start">
      <h1>Brightwater<small>Festival · Sunday</small></h1>
      ${posts.map((post) => html`<a class="button" href=${linkTo(post)}>${post.title}</a>`)} ${trouble}
      <p class="prompt">Make this a till or a gate<small>Ask the office for a code or a link. Each works once, and needs a network.</small></p>
      <label class="primary">Scan the office's code<input type="file" aria-label="Camera" accept="image/*" capture="environment" @change=${photographed} /></label>
      <input aria-label="Link" placeholder="Or paste its link" autocomplete="off" @keydown=${pasted} />
    </div>
  </section>`;
  render(page, main);
}

/** Why a post's device did not open. One of another cluster is only in the way, but it may have sales that nobody else has. */
export function failureToOpen(post: Post, error: Error, hasDevice: boolean): TemplateResult {
  const erase = async (): Promise<void> => {
    if (!confirm(`Erase ${post.title} from this browser? Whatever it has not sent is lost for good.`)) return;
    await Device.delete(post.id).then(() => location.reload(), ({ message }: Error) => alert(message));
  };
  return html`<p class="notice" role="alert">${post.title} did not open: ${error.message}</p>
    <div class="pair"><button @click=${() => location.reload()}>Try again</button>${hasDevice ? html`<button @click=${erase}>Erase it</button>` : nothing}</div>`;
}
