import { setChildren } from "./dom.js";

const requestTimeoutMilliseconds = 15000;

/**
 * @template Reply
 * @typedef {object} Poll
 * @property {string} path
 * @property {number} intervalMilliseconds
 * @property {string} errorElementId Shows the error of the last request.
 * @property {(reply: Reply) => void} render
 */

/**
 * Requests poll.path repeatedly, while the page is visible, until signal aborts.
 * @template Reply
 * @param {string} token
 * @param {AbortSignal} signal
 * @param {Poll<Reply>} poll
 */
export async function runPoll(token, signal, poll) {
  while (!signal.aborted) {
    try {
      if (!document.hidden) poll.render(await fetchJSON(poll.path, token, signal));
      setChildren(poll.errorElementId);
    } catch (error) {
      if (!signal.aborted) setChildren(poll.errorElementId, error instanceof Error ? error.message : String(error));
    }
    await new Promise((resolve) => setTimeout(resolve, poll.intervalMilliseconds));
  }
}

/**
 * @param {string} path
 * @param {string} token
 * @param {AbortSignal} signal
 */
async function fetchJSON(path, token, signal) {
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${token}` },
    signal: AbortSignal.any([signal, AbortSignal.timeout(requestTimeoutMilliseconds)]),
  });
  const reply = await response.json();
  if (!response.ok) throw new Error(`${reply.code}: ${reply.message}`);
  return reply;
}
