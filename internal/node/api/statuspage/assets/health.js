import { createElement, setChildren } from "./dom.js";

/** @import { ConnectionStatus, PublisherHealth, StreamStatus } from "../types.d.ts" */

/** @param {StreamStatus} stream */
export function renderHealth(stream) {
  const lines = stream.publisher ? describePublisher(stream.publisher) : [];
  setChildren("publisher", ...lines.map((line) => createElement("div", {}, line)));
  setChildren("connections", ...(stream.connections ?? []).toReversed().map(renderConnectionRow));
}

/** @param {PublisherHealth} publisher */
function describePublisher({ bits_per_second, address, uplink, report_age_ms = 0, backlog_ms = 0 }) {
  const summary = [formatBitrate(bits_per_second)];
  if (address) summary.push(`from ${address}`);
  if (uplink) summary.push(`backlog ${formatSeconds(backlog_ms)}, last report from ${formatSeconds(report_age_ms)} ago`);
  const paths = (uplink?.paths ?? []).map(
    (path) => `Path ${path.interface || "default"}: ${formatBitrate(path.bits_per_second)} · round trip ${path.round_trip_ms}\u00a0ms · ${path.transport ? `${path.transport} ` : ""}connections: ${path.connections}`,
  );
  return [summary.join(" · "), ...paths];
}

/** @param {ConnectionStatus} connection */
function renderConnectionRow({ started_at, ended_at, node, protocol, address, end_reason }) {
  const duration = ended_at ? formatSeconds(Date.parse(ended_at) - Date.parse(started_at)) : "open";
  const cells = [new Date(started_at).toLocaleString(), duration, node, protocol, address ?? "", end_reason ?? ""];
  return createElement("tr", {}, ...cells.map((text) => createElement("td", {}, text)));
}

/** @param {number} bitsPerSecond */
function formatBitrate(bitsPerSecond) {
  return `${(bitsPerSecond / 1e6).toFixed(2)}\u00a0Mbps`;
}

/** @param {number} milliseconds */
function formatSeconds(milliseconds) {
  return `${(milliseconds / 1000).toFixed(1)}\u00a0s`;
}
