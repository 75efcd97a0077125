import { reportProblem } from "./alert.js";
import { RequestError, sleep } from "./api.js";
import { getElement, setChildren } from "./dom.js";

/** How long after a poll is due its section becomes stale, if the node neither answers nor fails. */
const maxReplyDelayMilliseconds = 3000;

/**
 * @template Reply
 * @typedef {object} Poll
 * @property {string} sectionId The section has the elements ID-error and ID-age.
 * @property {number} intervalMilliseconds
 * @property {() => Promise<Reply>} fetchReply
 * @property {(reply: Reply) => void} renderReply
 * @property {string} forbiddenMessage Says which token the section needs.
 * @property {() => void} clearSection Is called first, and when the subject does not exist.
 * @property {(error?: RequestError) => void} [handleStale]
 */

/**
 * Keeps a section current while the page is visible, until signal aborts. The section has the class
 * "stale", and shows the time of its data, unless its last request succeeded recently.
 * @template Reply
 * @param {AbortSignal} signal
 * @param {Poll<Reply>} poll
 */
export async function runPoll(signal, poll) {
  /** @type {Date | undefined} */
  let updatedAt;
  let staleTimer = 0;

  /**
   * @param {boolean} isStale
   * @param {RequestError} [error]
   */
  function renderFreshness(isStale, error) {
    getElement(poll.sectionId, HTMLElement).classList.toggle("stale", isStale);
    setChildren(`${poll.sectionId}-age`, isStale && updatedAt ? `Out of date: last updated ${updatedAt.toLocaleString()}.` : "");
    const isInAlert = error?.isTokenError || error?.code === "no_reply";
    setChildren(`${poll.sectionId}-error`, error?.code === "forbidden" ? poll.forbiddenMessage : error && !isInAlert ? error.message : "");
    reportProblem(poll.sectionId, error);
    if (isStale) poll.handleStale?.(error);
  }

  function markLateReply() {
    renderFreshness(true, document.hidden ? undefined : new RequestError("no_reply", `A reply from the node at ${location.host} is overdue.`));
  }

  async function updateSection() {
    const result = await poll.fetchReply().then((reply) => ({ reply }), (/** @type {RequestError} */ error) => error);
    if (signal.aborted) return;
    clearTimeout(staleTimer);
    if ("reply" in result) {
      updatedAt = new Date();
      markFresh();
      poll.renderReply(result.reply);
      return;
    }
    if (result.code === "not_found") {
      updatedAt = undefined;
      poll.clearSection();
    }
    renderFreshness(true, result);
  }

  function markFresh() {
    renderFreshness(false);
    staleTimer = window.setTimeout(markLateReply, poll.intervalMilliseconds + maxReplyDelayMilliseconds);
  }

  signal.addEventListener("abort", () => {
    clearTimeout(staleTimer);
    reportProblem(poll.sectionId, undefined);
  });
  poll.clearSection();
  markFresh();
  for (; !signal.aborted; await sleep(poll.intervalMilliseconds)) {
    if (!document.hidden) await updateSection();
  }
}
