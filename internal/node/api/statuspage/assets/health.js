import { createElement, setChildren } from "./dom.js";
import { explainEndReason } from "./end_reasons.js";

/** @import { ConnectionStatus, PublisherHealth, StreamStatus } from "../types.d.ts" */

/** A stream is late from this backlog on, as for the metric baton_late_streams. */
export const lateBacklogMilliseconds = 3000;

/** @param {StreamStatus} stream */
export function renderHealth(stream) {
  const lines = stream.publisher ? describePublisher(stream.publisher) : [];
  const backlog = stream.publisher?.uplink?.backlog_ms ?? 0;
  const advice = " The publisher makes video faster than its uplink or its node takes it, or is catching up after an outage.";
  const notes = backlog < lateBacklogMilliseconds ? [] : [createElement("p", {}, renderBacklog(backlog), advice)];
  setChildren("publisher", ...notes, ...lines.map((line) => createElement("div", {}, line)));
  setChildren("connections", ...(stream.connections ?? []).toReversed().map(renderConnectionRow));
}

/** @param {PublisherHealth} publisher */
function describePublisher({ bits_per_second, address, uplink, report_age_ms = 0 }) {
  const summary = [formatBitrate(bits_per_second)];
  if (address) summary.push(`from ${address}`);
  if (uplink) summary.push(`backlog ${formatSeconds(uplink.backlog_ms)}, reported ${formatSeconds(report_age_ms)} ago`);
  const paths = (uplink?.paths ?? []).map(
    (path) => `Path ${path.interface || "default"}: ${formatBitrate(path.bits_per_second)} · round trip ${path.round_trip_ms}\u00a0ms · connections: ${path.connections}`,
  );
  return [summary.join(" · "), ...paths];
}

/** @param {ConnectionStatus} connection */
function renderConnectionRow({ started_at, ended_at, node, protocol, address, end_reason }) {
  const duration = ended_at ? formatSeconds(Date.parse(ended_at) - Date.parse(started_at)) : "open";
  const cells = [new Date(started_at).toLocaleString(), duration, node, protocol, address ?? ""];
  return createElement("tr", {}, ...cells.map((text) => createElement("td", {}, text)), createElement("td", {}, ...(end_reason ? renderEndReason(end_reason) : [])));
}

/** @param {string} reason */
function renderEndReason(reason) {
  const { side, text } = explainEndReason(reason);
  return [createElement("strong", {}, side), ` ${text} `, createElement("code", { className: "detail" }, reason)];
}

/** @param {number} milliseconds */
export function renderBacklog(milliseconds) {
  return createElement("span", { className: "backlog" }, `${Math.round(milliseconds / 1000)}\u00a0s\u00a0behind`);
}

/** @param {number} bitsPerSecond */
function formatBitrate(bitsPerSecond) {
  return `${(bitsPerSecond / 1e6).toFixed(2)}\u00a0Mbps`;
}

/** @param {number} milliseconds */
function formatSeconds(milliseconds) {
  return `${(milliseconds / 1000).toFixed(1)}\u00a0s`;
}
