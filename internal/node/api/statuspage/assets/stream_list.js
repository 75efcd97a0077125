import { fetchJSON, RequestError, sleep } from "./api.js";
import { formatTime, searchRecordings } from "./broadcasts.js";
import { createElement, getElement, setChildren } from "./dom.js";
import { lateBacklogMilliseconds, renderBacklog } from "./health.js";
import { runPoll } from "./poll.js";

/** @import { Broadcast, StreamList } from "../types.d.ts" */

const pageSize = 25;
const searchDebounceMilliseconds = 200;
const intervalMilliseconds = 3000;
/** A search of recordings can take a quorum read per broadcast, so the pause after it is this many times its duration. */
const searchPauseFactor = 10;

/**
 * Keeps one page of the live streams current until signal aborts. The node searches and pages. A search
 * also lists the other streams that match.
 * @param {string} token
 * @param {AbortSignal} signal
 */
export function showStreamList(token, signal) {
  const searchInput = getElement("stream-name", HTMLInputElement);
  const [previousButton, nextButton] = ["previous-page", "next-page"].map((id) => getElement(id, HTMLButtonElement));
  const lateFilter = getElement("late-only", HTMLInputElement);
  let currentPage = new AbortController();
  let searchTimer = 0;

  /** @param {string[]} cursors The "after" parameter of each page from the second to this one. */
  function showPage(cursors) {
    currentPage.abort();
    currentPage = new AbortController();
    const pageSignal = AbortSignal.any([signal, currentPage.signal]);
    const search = searchInput.value.trim();
    const query = new URLSearchParams({ limit: String(pageSize), search, after: cursors.at(-1) ?? "" });
    if (lateFilter.checked) query.set("min_backlog_ms", String(lateBacklogMilliseconds));
    /** @type {Set<string>} */
    let listedNames = new Set();
    /** @type {{ broadcasts: Broadcast[], note: string }} */
    let recordings = { broadcasts: [], note: "" };

    async function followRecordings() {
      while (!pageSignal.aborted) {
        const startTime = performance.now();
        if (!document.hidden) await findRecordings();
        await sleep(Math.max(intervalMilliseconds, searchPauseFactor * (performance.now() - startTime)));
      }
    }

    async function findRecordings() {
      try {
        const { broadcasts, isComplete } = await searchRecordings(search, token, pageSignal);
        recordings = { broadcasts, note: isComplete ? "" : "The search stopped early, so there may be more. Enter more of the name." };
      } catch (error) {
        if (!(error instanceof RequestError)) throw error;
        recordings.note = `The search failed. ${error.message}`;
      }
      if (!pageSignal.aborted) renderRecordings(recordings, listedNames);
    }

    renderRecordings(recordings, listedNames);
    if (search && !lateFilter.checked && cursors.length === 0) followRecordings();

    /** @param {string} [nextCursor] */
    function renderPager(nextCursor) {
      getElement("pager", HTMLElement).hidden = cursors.length === 0 && !nextCursor;
      setChildren("page-number", `Page ${cursors.length + 1}`);
      Object.assign(previousButton, { disabled: cursors.length === 0, onclick: () => showPage(cursors.slice(0, -1)) });
      Object.assign(nextButton, { disabled: !nextCursor, onclick: () => nextCursor && showPage([...cursors, nextCursor]) });
    }

    runPoll(pageSignal, {
      sectionId: "list",
      intervalMilliseconds,
      fetchReply: () => fetchJSON(`v1/streams?${query}`, token, pageSignal),
      renderReply(/** @type {StreamList} */ list) {
        const scopes = [lateFilter.checked && "that is late", cursors.length > 0 || list.next_after ? "on this page" : search && `with “${search}” in its name`];
        renderStreams(list, scopes.filter(Boolean).join(" "));
        listedNames = new Set(list.streams.map(({ name }) => name));
        renderRecordings(recordings, listedNames);
        renderPager(list.next_after);
      },
      forbiddenMessage: "To list streams, enter a token that allows read on “*”. One that allows read on fewer can open a stream by its name. One that allows only publish shows nothing.",
      clearSection() {
        for (const id of ["streams", "list-summary"]) setChildren(id);
        renderPager();
      },
    });
  }

  searchInput.oninput = () => {
    clearTimeout(searchTimer);
    searchTimer = window.setTimeout(() => signal.aborted || showPage([]), searchDebounceMilliseconds);
  };
  lateFilter.onchange = () => showPage([]);
  showPage([]);
}

/**
 * @param {string} name
 * @param {Node | string} detail
 */
function renderItem(name, detail) {
  const link = createElement("a", { href: `#${new URLSearchParams({ stream: name })}` }, name);
  return createElement("li", {}, link, createElement("span", { className: "detail" }, detail));
}

/**
 * @param {{ broadcasts: Broadcast[], note: string }} recordings
 * @param {Set<string>} listedNames Are in the list of live streams.
 */
function renderRecordings({ broadcasts, note }, listedNames) {
  const others = broadcasts.filter(({ stream }) => !listedNames.has(stream));
  setChildren("recordings", ...others.slice(0, pageSize).map(({ stream, ended_at }) => renderItem(stream, ended_at ? `ended ${formatTime(ended_at)}` : "not ended")));
  setChildren("recordings-summary", note || (others.length > pageSize ? `These are the latest ${pageSize} of ${others.length}. Enter more of the name.` : ""));
  getElement("recordings-section", HTMLElement).hidden = others.length === 0 && !note;
}

/**
 * @param {StreamList} list
 * @param {string} scope Qualifies the message of an empty list.
 */
function renderStreams(list, scope) {
  const items = list.streams.map(({ name, owner, backlog_ms = 0 }) => renderItem(name, backlog_ms < lateBacklogMilliseconds ? owner : renderBacklog(backlog_ms)));
  setChildren("streams", ...items);
  const missing = list.unreachable_nodes ?? [];
  const notes = [
    items.length === 0 && `${`Found no live stream ${scope}`.trim()}.`,
    missing.length > 0 && `Streams on ${missing.length > 5 ? `${missing.length} nodes` : missing.join(", ")} are not listed: no answer.`,
    list.unknown_streams && `Streams in a handoff that are not listed: ${list.unknown_streams.length}.`,
  ];
  setChildren("list-summary", notes.filter(Boolean).join(" "));
}
