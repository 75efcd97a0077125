// The alert at the top of the page, for problems with the token or with the serving node.
import { createElement, getElement, setChildren } from "./dom.js";

/** @import { RequestError } from "./api.js" */
/** @import { NodeStatus } from "../types.d.ts" */
/** @typedef {Pick<RequestError, "message" | "isTokenError" | "isNodeError">} Problem */

const maxOfferedNodeCount = 6;

/** @type {Map<string, Problem | undefined>} */
const problemsBySource = new Map();
/** @type {NodeStatus[]} */
let offeredNodes = [];

/**
 * Replaces the problem that source reported earlier.
 * @param {string} source
 * @param {Problem | undefined} problem
 */
export function reportProblem(source, problem) {
  problemsBySource.set(source, problem);
  const problems = [...problemsBySource.values()];
  const shown = problems.find((problem) => problem?.isTokenError) ?? problems.find((problem) => problem?.isNodeError);
  getElement("alert", HTMLElement).hidden = !shown;
  setChildren("alert-message", shown?.message ?? "");
  const links = offeredNodes.flatMap((node) => [" ", createElement("a", { href: `${node.url}/${location.hash}` }, node.name)]);
  setChildren("other-nodes", ...(shown?.isNodeError ? [links.length ? "Open another node:" : "Open the URL of another node.", ...links] : []));
}

/**
 * Chooses the nodes to offer: reachable ones first, and from as many regions as possible, since a
 * failure of the serving node may cover its region.
 * @param {NodeStatus[]} otherNodes
 */
export function setOfferedNodes(otherNodes) {
  const groups = Map.groupBy(otherNodes, (node) => `${node.reachable} ${node.region}`);
  offeredNodes = [...groups.values()]
    .flatMap((nodes) => nodes.map((node, index) => ({ node, index })))
    .sort((a, b) => Number(b.node.reachable) - Number(a.node.reachable) || a.index - b.index)
    .slice(0, maxOfferedNodeCount)
    .map(({ node }) => node);
}
