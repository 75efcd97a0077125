import { fetchJSON, RequestError } from "./api.js";
import { listBroadcasts, searchRecordings } from "./broadcasts.js";
import { createElement, getElement, setChildren } from "./dom.js";
import { renderHealth } from "./health.js";
import { Player } from "./player.js";
import { runPoll } from "./poll.js";

/** @import { Broadcast, SegmentStatus, StreamStatus } from "../types.d.ts" */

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
  const fetchBroadcasts = newBroadcastCache(name, token, signal);
  const explainMissingStream = newNameSuggester(name, token, signal);
  runPoll(signal, {
    sectionId: "stream",
    intervalMilliseconds: 1000,
    async fetchReply() {
      player ??= new Player(path, (await fetchJSON(`${path}/read-token`, token, signal, "POST")).token);
      /** @type {StreamStatus} */
      const stream = await fetchJSON(path, token, signal).catch(explainMissingStream);
      return { stream, broadcasts: await fetchBroadcasts(stream) };
    },
    renderReply({ stream, broadcasts }) {
      setChildren("similar-streams");
      details.hidden = false;
      renderStream(stream);
      renderHealth(stream);
      player?.followStatus(stream, broadcasts);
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

/**
 * Returns a function that lists the broadcasts of a stream again if its status shows that they may have changed.
 * After a failure it returns the previous list, since a live stream plays without one.
 * @param {string} name
 * @param {string} token
 * @param {AbortSignal} signal
 */
function newBroadcastCache(name, token, signal) {
  /** @type {Broadcast[]} */
  let broadcasts = [];
  let listedVersion = "";
  return async (/** @type {StreamStatus} */ stream) => {
    const hasUnlistedBytes = stream.committed_offset > (broadcasts.length === 0 ? stream.start_offset : (broadcasts.at(-1)?.end_offset ?? Infinity));
    const version = [stream.state, stream.start_offset, stream.session_start_offset].join();
    if (version !== listedVersion || hasUnlistedBytes) {
      const result = await listBroadcasts({ stream: name, limit: "1000" }, token, signal).catch(() => undefined);
      if (result) [broadcasts, listedVersion] = [result.broadcasts, version];
    }
    return broadcasts;
  };
}

/**
 * Returns a function that rethrows the error of a status request. If the name is a part of others, or has
 * another letter case, it links to those streams.
 * @param {string} name
 * @param {string} token
 * @param {AbortSignal} signal
 */
function newNameSuggester(name, token, signal) {
  /** @type {HTMLElement[] | undefined} */
  let items;
  setChildren("similar-streams");
  return async (/** @type {RequestError} */ error) => {
    if (error.code !== "not_found") throw error;
    items ??= (await searchRecordings(name, token, signal)).items;
    if (signal.aborted || items.length === 0) throw error;
    setChildren("similar-streams", ...items.map((item) => item.cloneNode(true)));
    throw new RequestError(error.code, `No stream has exactly the name “${name}”. These match:`);
  };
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
