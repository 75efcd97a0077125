import { fetchJSON } from "./api.js";

/** @import { Broadcast } from "../types.d.ts" */

/** A node lists broadcasts earliest first, and confirms each with a quorum. So a search starts with the last day, and stops early. */
const [recentMilliseconds, searchPageSize, maxSearchPageCount] = [24 * 3600 * 1000, 100, 4];

/**
 * Returns the broadcasts that a query selects, earliest first.
 * @param {Record<string, string>} query
 * @param {number} maxPageCount
 * @param {string} token
 * @param {AbortSignal} signal
 */
export async function listBroadcasts(query, maxPageCount, token, signal) {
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
 * Returns the latest broadcast found of each stream whose name contains search, latest first.
 * @param {string} search
 * @param {string} token
 * @param {AbortSignal} signal
 */
export async function searchRecordings(search, token, signal) {
  const dayStart = new Date(Date.now() - recentMilliseconds).toISOString();
  const periods = await Promise.all(
    ["to", "from"].map((bound) => listBroadcasts({ search, [bound]: dayStart, limit: String(searchPageSize) }, maxSearchPageCount, token, signal)),
  );
  const broadcastsByStream = new Map(periods.flatMap(({ broadcasts }) => broadcasts).map((broadcast) => [broadcast.stream, broadcast]));
  return {
    broadcasts: [...broadcastsByStream.values()].sort((first, second) => Date.parse(second.started_at) - Date.parse(first.started_at)),
    isComplete: periods.every(({ isComplete }) => isComplete),
  };
}

/** @param {string} time */
export function formatTime(time) {
  return new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });
}

/** @param {Broadcast} broadcast */
export function formatDuration({ started_at, ended_at }) {
  if (!ended_at) return "not ended";
  const seconds = Math.round((Date.parse(ended_at) - Date.parse(started_at)) / 1000);
  return seconds < 120 ? `${seconds}\u00a0s` : `${Math.round(seconds / 60)}\u00a0min`;
}
