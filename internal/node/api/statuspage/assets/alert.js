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
  const offers = [...renderOffer(true, "Open another node:"), ...renderOffer(false, "This node did not reach these, so they are down unless it is the one that is cut off:")];
  setChildren("other-nodes", ...(!shown?.isNodeError ? [] : offers.length > 0 ? offers : ["Open the URL of another node."]));
}

/**
 * @param {boolean} isReachable
 * @param {string} introduction
 */
function renderOffer(isReachable, introduction) {
  const links = offeredNodes.filter((node) => node.reachable === isReachable).flatMap((node) => [" ", createElement("a", { href: `${node.url}/${location.hash}` }, node.name)]);
  return links.length === 0 ? [] : [createElement("div", { className: isReachable ? "reachable-offer" : "unreachable-offer" }, introduction, ...links)];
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
