import { reportProblem, setOfferedNodes } from "./alert.js";
import { fetchJSON } from "./api.js";
import { createElement, setChildren } from "./dom.js";
import { runPoll } from "./poll.js";

/** @import { ClusterStatus, NodeStatus } from "../types.d.ts" */

/**
 * Keeps the cities current until signal aborts.
 * @param {string} token
 * @param {AbortSignal} signal
 */
export function showCluster(token, signal) {
  const clearReadiness = () => reportProblem("readiness", undefined);
  clearReadiness();
  runPoll(signal, {
    sectionId: "cluster",
    intervalMilliseconds: 2000,
    fetchReply: () => fetchJSON("v1/cluster", token, signal),
    renderReply: renderCluster,
    forbiddenMessage: "To see the nodes, enter a token that allows read on “*”.",
    clearSection: () => ["cluster-summary", "copies", "settings", "sites"].forEach((id) => setChildren(id)),
    handleStale: clearReadiness,
  });
}

/** @param {ClusterStatus} cluster */
function renderCluster(cluster) {
  const members = cluster.nodes.filter((node) => node.state !== "removed");
  setOfferedNodes(members.filter((node) => node.state === "active" && node.name !== cluster.node));
  const reason = cluster.not_ready_reason;
  reportProblem("readiness", reason && { message: `The node that serves this page is not ready: ${reason.message}.`, isNodeError: true, isTokenError: false });
  const reachableCount = members.filter((node) => node.reachable).length;
  const awaited = cluster.awaited_nodes ? ` Waiting for ${cluster.awaited_nodes.join(", ")}.` : "";
  setChildren("cluster-summary", `${reachableCount} of ${members.length} nodes are reachable from ${cluster.node}.${awaited}`);
  setChildren("copies", "Under-replicated segments: ", renderUnderReplicatedCount(cluster));
  const differentNodes = cluster.settings?.slice(1).flatMap((group) => group.nodes).join(", ");
  setChildren("settings", differentNodes ? `Retention or archive settings differ on ${differentNodes}. “baton status” shows how.` : "");
  const sites = [...Map.groupBy(members, (node) => node.site)].map(([site, nodes]) => {
    const title = createElement("h3", {}, `${site} `, createElement("small", { className: "detail" }, nodes[0].region));
    return createElement("article", {}, title, createElement("ul", {}, ...nodes.map((node) => renderNode(node, cluster))));
  });
  setChildren("sites", ...sites);
}

/** @param {ClusterStatus} cluster */
function renderUnderReplicatedCount({ under_replicated_segments: count, lagging_segments: laggingCount, counts_complete: isComplete }) {
  const text = isComplete ? count.toLocaleString() : count > 0 ? `at least ${count.toLocaleString()}` : "unknown";
  return createElement("span", { className: isComplete && (count === 0 || count === laggingCount) ? "" : "warning" }, text);
}

/**
 * @param {NodeStatus} node
 * @param {ClusterStatus} cluster
 */
function renderNode(node, cluster) {
  const [className, health] = describeHealth(node, cluster);
  const roundTrip = node.reachable ? `${Math.round(node.round_trip_ms)} ms` : "";
  return createElement(
    "li",
    { title: `${node.url}: ${node.open_segment_count} open segments` },
    createElement("span", {}, `${node.name} `, createElement("span", { className: `state ${className}` }, health)),
    createElement("span", { className: "detail" }, roundTrip),
  );
}

/**
 * @param {NodeStatus} node
 * @param {ClusterStatus} cluster
 * @returns {[className: string, text: string]}
 */
function describeHealth(node, cluster) {
  if (node.state === "lost") return ["detail", "lost"];
  if (!node.reachable) return ["error", "unreachable"];
  if (node.state === "draining") return ["warning", "draining"];
  if (!node.accepts_segments) return ["warning", "disk unusable"];
  if (cluster.ready) return ["healthy", "healthy"];
  // A node that is not ready may have no quorum, and then neither have the nodes that it reaches.
  return node.name === cluster.node ? ["error", "not ready"] : ["detail", "reachable"];
}
