import { fetchJSON } from "./api.js";
import { createElement } from "./dom.js";

/** @import { Broadcast } from "../types.d.ts" */

/** A search confirms each broadcast with a quorum, so it stops early. */
const [searchPageSize, maxSearchPageCount, maxMatchCount] = [100, 3, 25];

/**
 * Returns the broadcasts that a query selects, earliest first.
 * @param {Record<string, string>} query
 * @param {string} token
 * @param {AbortSignal} signal
 */
export async function listBroadcasts(query, token, signal, maxPageCount = Infinity) {
  /** @type {Broadcast[]} */
  const broadcasts = [];
  let after = "";
  for (let pageCount = 0; pageCount === 0 || (after && pageCount < maxPageCount); pageCount++) {
    const page = await fetchJSON(`v1/broadcasts?${new URLSearchParams({ ...query, after })}`, token, signal);
    broadcasts.push(...page.broadcasts);
    after = page.next_after ?? "";
  }
  return { broadcasts, isComplete: !after };
}

/**
 * Returns a list item for each stream with a recording whose name contains search, latest first.
 * @param {string} search
 * @param {string} token
 * @param {AbortSignal} signal
 */
export async function searchRecordings(search, token, signal) {
  const { broadcasts, isComplete } = await listBroadcasts({ search, limit: String(searchPageSize) }, token, signal, maxSearchPageCount);
  const names = [...new Set(broadcasts.toReversed().map(({ stream }) => stream))];
  return { items: names.slice(0, maxMatchCount).map((name) => renderStreamItem(name)), isComplete: isComplete && names.length <= maxMatchCount };
}

/** @param {string} name */
export function renderStreamItem(name, detail = "") {
  const link = createElement("a", { href: `#${new URLSearchParams({ stream: name })}` }, name);
  return createElement("li", {}, link, createElement("span", { className: "detail" }, detail));
}

/** @param {Broadcast} broadcast */
export function describeBroadcast({ started_at, ended_at }) {
  const seconds = ended_at && Math.round((Date.parse(ended_at) - Date.parse(started_at)) / 1000);
  const duration = typeof seconds !== "number" ? "not ended" : seconds < 120 ? `${seconds} s` : `${Math.round(seconds / 60)} min`;
  return `${new Date(started_at).toLocaleString()} (${duration})`;
}
