import { runPoll } from "./api.js";
import { createElement, setChildren } from "./dom.js";

/** @import { ClusterStatus, NodeStatus, StreamList } from "../types.d.ts" */

/**
 * Keeps the cities and the list of live streams current until signal aborts.
 * @param {string} token
 * @param {AbortSignal} signal
 */
export function showCluster(token, signal) {
  for (const id of ["cluster-summary", "sites", "streams", "list-summary"]) setChildren(id);
  runPoll(token, signal, { path: "v1/cluster", intervalMilliseconds: 2000, errorElementId: "cluster-error", render: renderCluster });
  runPoll(token, signal, { path: "v1/streams?limit=25", intervalMilliseconds: 3000, errorElementId: "list-error", render: renderStreamList });
}

/** @param {ClusterStatus} cluster */
function renderCluster(cluster) {
  const members = cluster.nodes.filter((node) => node.state !== "removed");
  const reachableCount = members.filter((node) => node.reachable).length;
  const readiness = cluster.ready ? "" : ", which is not ready";
  const awaited = cluster.awaited_nodes ? ` Waiting for ${cluster.awaited_nodes.join(", ")}.` : "";
  setChildren("cluster-summary", `${reachableCount} of ${members.length} nodes are reachable from ${cluster.node}${readiness}.${awaited}`);
  const sites = [...Map.groupBy(members, (node) => node.site)].map(([site, nodes]) => {
    const title = createElement("h3", {}, `${site} `, createElement("small", { className: "detail" }, nodes[0].region));
    return createElement("article", {}, title, createElement("ul", {}, ...nodes.map(renderNode)));
  });
  setChildren("sites", ...sites);
}

/** @param {NodeStatus} node */
function renderNode(node) {
  const [className, health] = describeHealth(node);
  const roundTrip = node.reachable ? `${Math.round(node.round_trip_ms)} ms` : "";
  return createElement(
    "li",
    { title: `${node.url}: ${node.open_segment_count} open segments` },
    createElement("span", {}, `${node.name} `, createElement("span", { className }, health)),
    createElement("span", { className: "detail" }, roundTrip),
  );
}

/**
 * @param {NodeStatus} node
 * @returns {[className: string, text: string]}
 */
function describeHealth(node) {
  if (node.state === "lost") return ["detail", "lost"];
  if (!node.reachable) return ["error", "unreachable"];
  if (node.state === "draining") return ["warning", "draining"];
  if (!node.accepts_segments) return ["warning", "disk unusable"];
  return ["healthy", "healthy"];
}

/** @param {StreamList} list */
function renderStreamList(list) {
  const items = list.streams.map((stream) => {
    const link = createElement("a", { href: `#${new URLSearchParams({ stream: stream.name })}` }, stream.name);
    return createElement("li", {}, link, createElement("span", { className: "detail" }, stream.owner));
  });
  setChildren("streams", ...items);
  const notes = [
    items.length === 0 && "No stream is live.",
    list.next_after && `These are the first ${items.length}; open others by name.`,
    list.unreachable_nodes && `No answer from ${list.unreachable_nodes.join(", ")}.`,
  ];
  setChildren("list-summary", notes.filter(Boolean).join(" "));
}
