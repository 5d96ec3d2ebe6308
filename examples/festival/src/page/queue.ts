/** The latest tickets that this browser's tills have printed. For trying a gate with no camera, they stand for customers in its queue. */

import type { Code } from "seamline/browser";

const KEY = "queue";
const PAPERS_MAX = 3;

export type Paper = Pick<Code, "code" | "item" | "seat"> & { sale: string };

export function queue(): Paper[] {
  return JSON.parse(localStorage.getItem(KEY) ?? "[]");
}

export function joinQueue({ sale, codes = [] }: { sale: string; codes?: Code[] }): void {
  const papers = [...codes.map(({ code, item, seat }) => ({ sale, code, item, seat })), ...queue().filter((paper) => paper.sale !== sale)];
  localStorage.setItem(KEY, JSON.stringify(papers.slice(0, PAPERS_MAX)));
}
