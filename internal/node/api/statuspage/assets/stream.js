import { runPoll } from "./api.js";
import { createElement, setChildren } from "./dom.js";
import { startPlayer } from "./player.js";

/** @import { SegmentStatus, StreamStatus } from "../types.d.ts" */

/** The golden angle, which gives consecutive epochs distinct hues. */
const hueStepDegrees = 137.5;

/**
 * Keeps the state, timeline and player of a stream current until signal aborts.
 * @param {string} name
 * @param {string} token
 * @param {AbortSignal} signal
 */
export function showStream(name, token, signal) {
  const path = `v1/streams/${encodeURIComponent(name)}`;
  setChildren("stream-title", name);
  for (const id of ["stream-error", "stream-summary", "timeline", "epochs", "timeline-summary", "player-message"]) setChildren(id);
  const [liveURL, replayURL] = ["index", "replay"].map((file) => `${path}/hls/${file}.m3u8?${new URLSearchParams({ token })}`);
  setChildren("playlist-links", createElement("a", { href: liveURL }, "Live playlist"), " · ", createElement("a", { href: replayURL }, "Replay playlist"));
  let hasPlayer = false;

  /** @param {StreamStatus} stream */
  function handleStatus(stream) {
    renderStream(stream);
    if (!hasPlayer) startPlayer(stream.state === "ended" ? replayURL : liveURL, signal);
    hasPlayer = true;
  }

  runPoll(token, signal, { path, intervalMilliseconds: 1000, errorElementId: "stream-error", render: handleStatus });
}

/** @param {StreamStatus} stream */
function renderStream(stream) {
  setChildren(
    "stream-summary",
    createElement("strong", { className: stream.state }, stream.state),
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
  return `oklch(0.52 0.12 ${epoch * hueStepDegrees})`;
}

/** @param {number} byteCount */
function formatSize(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), units.length - 1);
  return `${(byteCount / 1000 ** exponent).toFixed(Math.min(exponent, 1))} ${units[exponent]}`;
}
