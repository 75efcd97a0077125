import { fetchJSON, RequestError } from "./api.js";
import { BroadcastList } from "./broadcast_list.js";
import { createElement, getElement, setChildren } from "./dom.js";
import { renderHealth } from "./health.js";
import { Player } from "./player.js";
import { runPoll } from "./poll.js";

/** @import { SegmentStatus, StreamStatus } from "../types.d.ts" */

/** Epochs are blue to purple, because green, yellow and red mean health. */
const [minHueDegrees, hueRangeDegrees, hueStepDegrees] = [220, 130, 50];

/**
 * Keeps the state, timeline and player of a stream current until signal aborts.
 * @param {string} name
 * @param {string} token
 * @param {AbortSignal} signal
 */
export function showStream(name, token, signal) {
  const path = `v1/streams/${encodeURIComponent(name)}`;
  setChildren("stream-title", name);
  const details = getElement("stream-details", HTMLElement);
  /** @type {Player | undefined} */
  let player;
  signal.addEventListener("abort", () => player?.stopPlayback());
  const broadcastList = new BroadcastList(name, token, signal, (broadcast) => player?.playBroadcast(broadcast));
  runPoll(signal, {
    sectionId: "stream",
    intervalMilliseconds: 1000,
    async fetchReply() {
      player ??= new Player(path, (await fetchJSON(`${path}/read-token`, token, signal, "POST")).token);
      return fetchJSON(path, token, signal).catch((/** @type {RequestError} */ error) => {
        if (error.code !== "not_found") throw error;
        throw new RequestError(error.code, `not_found: no stream has exactly the name “${name}”. A search by a part of a name lists those that match.`);
      });
    },
    renderReply(/** @type {StreamStatus} */ stream) {
      details.hidden = false;
      renderStream(stream);
      renderHealth(stream);
      player?.followStatus(stream);
      broadcastList.followStatus(stream);
    },
    forbiddenMessage: `To see this stream, enter a token from “baton token --stream ${name} --action read”.`,
    clearSection() {
      details.hidden = true;
      player?.stopPlayback();
    },
    handleStale(error) {
      player?.markStateUnknown();
      if (error?.isTokenError) player?.stopPlayback();
    },
  });
}

/** @param {StreamStatus} stream */
function renderStream(stream) {
  setChildren(
    "stream-summary",
    createElement("strong", { className: `state ${stream.state}` }, stream.state),
    ` · epoch ${stream.epoch} · owner ${stream.owner} · ${formatSize(stream.committed_offset - stream.start_offset)} committed`,
  );
  const epochs = mergeSegmentsByEpoch(stream.segments);
  setChildren("timeline", ...epochs.map(renderTimelineBar));
  setChildren("epochs", ...epochs.toReversed().map(renderEpochRow));
  setChildren("timeline-summary", stream.next_before ? `Only the latest ${stream.segments.length} segments are shown.` : "");
}

/**
 * @param {SegmentStatus[]} segments
 * @returns {SegmentStatus[]}
 */
function mergeSegmentsByEpoch(segments) {
  return [...Map.groupBy(segments, (segment) => segment.epoch).values()].map((group) => ({
    ...group[0],
    end_offset: group[group.length - 1].end_offset,
    replicas: [...new Set(group.flatMap((segment) => segment.replicas))],
  }));
}

/** @param {SegmentStatus} range */
function renderTimelineBar(range) {
  const bar = createElement("span", { title: `Epoch ${range.epoch}: ${range.owner}` }, range.owner);
  bar.style.flexGrow = String(range.end_offset - range.start_offset);
  bar.style.background = getEpochColor(range.epoch);
  return bar;
}

/** @param {SegmentStatus} range */
function renderEpochRow(range) {
  const size = formatSize(range.end_offset - range.start_offset);
  const cells = [String(range.epoch), range.owner, range.start_offset.toLocaleString(), size, range.replicas.join(", ")];
  const row = createElement("tr", {}, ...cells.map((text) => createElement("td", {}, text)));
  row.style.borderLeft = `4px solid ${getEpochColor(range.epoch)}`;
  return row;
}

/** @param {number} epoch */
function getEpochColor(epoch) {
  return `oklch(0.52 0.12 ${minHueDegrees + ((epoch * hueStepDegrees) % hueRangeDegrees)})`;
}

/** @param {number} byteCount */
function formatSize(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), units.length - 1);
  return `${(byteCount / 1000 ** exponent).toFixed(Math.min(exponent, 1))}\u00a0${units[exponent]}`;
}
