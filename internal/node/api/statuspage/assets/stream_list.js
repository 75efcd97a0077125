import { fetchJSON } from "./api.js";
import { renderStreamItem, searchRecordings } from "./broadcasts.js";
import { getElement, setChildren } from "./dom.js";
import { runPoll } from "./poll.js";

/** @import { StreamList } from "../types.d.ts" */

const pageSize = 25;
const searchDebounceMilliseconds = 200;

/**
 * Keeps one page of the live streams current until signal aborts. The node searches and pages.
 * @param {string} token
 * @param {AbortSignal} signal
 */
export function showStreamList(token, signal) {
  const searchInput = getElement("stream-name", HTMLInputElement);
  const [previousButton, nextButton] = ["previous-page", "next-page"].map((id) => getElement(id, HTMLButtonElement));
  let currentPage = new AbortController();
  let currentSearch = new AbortController();
  let searchTimer = 0;

  /** @param {string[]} cursors The "after" parameter of each page from the second to this one. */
  function showPage(cursors) {
    currentPage.abort();
    currentPage = new AbortController();
    const pageSignal = AbortSignal.any([signal, currentPage.signal]);
    const search = searchInput.value.trim();
    const query = new URLSearchParams({ limit: String(pageSize), search, after: cursors.at(-1) ?? "" });

    /** @param {string} [nextCursor] */
    function renderPager(nextCursor) {
      getElement("pager", HTMLElement).hidden = cursors.length === 0 && !nextCursor;
      setChildren("page-number", `Page ${cursors.length + 1}`);
      Object.assign(previousButton, { disabled: cursors.length === 0, onclick: () => showPage(cursors.slice(0, -1)) });
      Object.assign(nextButton, { disabled: !nextCursor, onclick: () => nextCursor && showPage([...cursors, nextCursor]) });
    }

    runPoll(pageSignal, {
      sectionId: "list",
      intervalMilliseconds: 3000,
      fetchReply: () => fetchJSON(`v1/streams?${query}`, token, pageSignal),
      renderReply(/** @type {StreamList} */ list) {
        renderStreams(list, cursors.length > 0 || list.next_after ? "on this page" : search ? `with “${search}” in its name` : "");
        renderPager(list.next_after);
      },
      forbiddenMessage: "To list streams, enter a token that allows read on “*”. With this one, open a stream by its name.",
      clearSection() {
        for (const id of ["streams", "list-summary"]) setChildren(id);
        renderPager();
      },
    });
  }

  function applySearch() {
    currentSearch.abort();
    currentSearch = new AbortController();
    showPage([]);
    showRecordings(searchInput.value.trim(), token, AbortSignal.any([signal, currentSearch.signal]));
  }

  searchInput.oninput = () => {
    clearTimeout(searchTimer);
    searchTimer = window.setTimeout(() => signal.aborted || applySearch(), searchDebounceMilliseconds);
  };
  applySearch();
}

/**
 * Lists the streams that match search and have a recording, live or not.
 * @param {string} search
 * @param {string} token
 * @param {AbortSignal} signal
 */
async function showRecordings(search, token, signal) {
  getElement("recordings", HTMLElement).hidden = !search;
  setChildren("recorded-streams");
  setChildren("recordings-summary", "Searching.");
  if (!search) return;
  const result = await searchRecordings(search, token, signal).catch((/** @type {Error} */ error) => error);
  if (signal.aborted) return;
  if (result instanceof Error) {
    setChildren("recordings-summary", `The search failed. ${result.message}`);
    return;
  }
  setChildren("recorded-streams", ...result.items);
  setChildren("recordings-summary", !result.isComplete ? "There may be more. Enter more of the name." : result.items.length === 0 ? `Found no recording with “${search}” in its name.` : "");
}

/**
 * @param {StreamList} list
 * @param {string} scope Qualifies the message of an empty list.
 */
function renderStreams(list, scope) {
  const items = list.streams.map((stream) => renderStreamItem(stream.name, stream.owner));
  setChildren("streams", ...items);
  const missing = list.unreachable_nodes ?? [];
  const notes = [
    items.length === 0 && `${`Found no live stream ${scope}`.trim()}.`,
    missing.length > 0 && `Streams on ${missing.length > 5 ? `${missing.length} nodes` : missing.join(", ")} are not listed: no answer.`,
  ];
  setChildren("list-summary", notes.filter(Boolean).join(" "));
}
