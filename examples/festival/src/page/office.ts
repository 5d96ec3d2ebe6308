/** The office's page, which hands out the posts: to a phone by a QR code, to a new tab, or to a frame on this page. */

import { type TemplateResult, html, nothing, render } from "lit-html";
import { POSTS, type Post } from "../programme.js";
import { enrolledPosts, linkTo } from "./enrolment.js";
import { qrCode } from "./qr.js";

type Shown = { frame: string } | { code: string } | { failure: string };

const shown = new Map<Post, Shown>();

async function newLink(post: Post): Promise<string> {
  const response = await fetch(`/tokens/${post.id}`, { method: "POST", headers: { authorization: `Bearer ${location.hash.slice(1)}` } });
  if (!response.ok) throw new Error(await response.text());
  return linkTo(post, await response.text());
}

async function show(post: Post, how: "frame" | "code"): Promise<void> {
  try {
    const link = how === "frame" && (await enrolledPosts()).includes(post) ? linkTo(post) : await newLink(post);
    shown.set(post, how === "frame" ? { frame: link } : { code: link });
  } catch (error) {
    shown.set(post, { failure: (error as Error).message });
  }
  draw();
}

function card(post: Post): TemplateResult {
  const state = shown.get(post);
  if (state && "frame" in state) return html`<iframe title=${post.title} src=${state.frame}></iframe>`;
  const invitation = (link: string): TemplateResult =>
    html`<div class="invitation">${qrCode(link, "L")}</div>
      <p class="hint">It enrols one browser, within a day.</p>
      <a class="button" href=${link} target="_blank">Open in a new tab</a>`;
  return html`<section class="handheld" aria-label=${post.title}>
    <div class="body">
      <p class="prompt">${post.title}<small>${post.role === "gate" ? "Entrance" : `Till · ${post.cashier}`}</small></p>
      ${!state ? nothing : "code" in state ? invitation(state.code) : html`<p class="notice" role="alert">${state.failure}</p>`}
      <div class="pair"><button @click=${() => show(post, "code")}>Link and code</button><button class="primary" @click=${() => show(post, "frame")}>Run it here</button></div>
    </div>
  </section>`;
}

function draw(): void {
  render(POSTS.map(card), document.querySelector("main")!);
}

document.getElementById("all")!.onclick = () => POSTS.forEach((post) => show(post, "frame"));
draw();
