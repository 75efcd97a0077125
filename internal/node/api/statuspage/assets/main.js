import { fetchJSON } from "./api.js";
import { searchRecordings } from "./broadcasts.js";
import { showCluster } from "./cluster.js";
import { getElement } from "./dom.js";
import { showStream } from "./stream.js";
import { showStreamList } from "./stream_list.js";

/** @import { RequestError } from "./api.js" */
/** @import { StreamList } from "../types.d.ts" */

/** The token stays in this tab's session storage, and out of every URL. */
const tokenKey = "baton-token";

let clusterView = new AbortController();
let streamView = new AbortController();
let lookup = new AbortController();

function renderPage() {
  clusterView.abort();
  clusterView = new AbortController();
  const token = sessionStorage.getItem(tokenKey);
  getElement("token-prompt", HTMLElement).hidden = Boolean(token);
  getElement("content", HTMLElement).hidden = !token;
  if (token) {
    showCluster(token, clusterView.signal);
    showStreamList(token, clusterView.signal);
  }
  renderSelectedStream();
}

function renderSelectedStream() {
  streamView.abort();
  streamView = new AbortController();
  const token = sessionStorage.getItem(tokenKey);
  const stream = new URLSearchParams(location.hash.slice(1)).get("stream");
  getElement("stream", HTMLElement).hidden = !stream;
  if (token && stream) showStream(stream, token, streamView.signal);
}

/** Shows the top of the section. Its details load later, and then grow below that. */
function scrollToStream() {
  const { top } = getElement("stream", HTMLElement).getBoundingClientRect();
  if (top < 0 || top > innerHeight / 2) getElement("stream", HTMLElement).scrollIntoView();
}

/**
 * Opens the stream with the name text, or else the only one that matches. With several matches, the list stays.
 * @param {string} text
 */
async function openMatch(text) {
  lookup.abort();
  lookup = new AbortController();
  const { signal } = lookup;
  const name = await findStreamName(text, sessionStorage.getItem(tokenKey) ?? "", signal);
  if (!name || signal.aborted) return;
  location.hash = `#${new URLSearchParams({ stream: name })}`;
  scrollToStream();
}

/**
 * Returns text itself if it is a valid name that nothing matches, since the stream's section then gives the reason.
 * @param {string} text
 * @param {string} token
 * @param {AbortSignal} signal
 */
async function findStreamName(text, token, signal) {
  const code = await fetchJSON(`v1/streams/${encodeURIComponent(text)}?limit=1`, token, signal).then(() => "", (/** @type {RequestError} */ error) => error.code);
  if (!["not_found", "bad_stream_name", "forbidden"].includes(code)) return text;
  // The list reports a failed search.
  const [liveNames, recordedNames] = await Promise.all([
    fetchJSON(`v1/streams?${new URLSearchParams({ search: text, limit: "2" })}`, token, signal).then((/** @type {StreamList} */ list) => list.streams.map(({ name }) => name), () => []),
    searchRecordings(text, token, signal).then(({ broadcasts }) => broadcasts.map(({ stream }) => stream), () => []),
  ]);
  const names = [...new Set([...liveNames, ...recordedNames])];
  if (names.length === 0) return code === "bad_stream_name" ? "" : text;
  return names.length === 1 ? names[0] : "";
}

/**
 * Calls handleInput on each submission of an input's form.
 * @param {string} inputId
 * @param {(input: HTMLInputElement) => void} handleInput
 */
function bindInput(inputId, handleInput) {
  const input = getElement(inputId, HTMLInputElement);
  input.form?.addEventListener("submit", (event) => {
    event.preventDefault();
    handleInput(input);
  });
}

bindInput("token", (input) => {
  sessionStorage.setItem(tokenKey, input.value.trim());
  input.value = "";
  renderPage();
});
bindInput("stream-name", (input) => openMatch(input.value.trim()));
addEventListener("hashchange", () => {
  lookup.abort();
  renderSelectedStream();
  scrollToStream();
});
// A link to the stream that is open causes no hashchange.
getElement("list", HTMLElement).addEventListener("click", ({ target }) => target instanceof HTMLAnchorElement && target.hash === location.hash && scrollToStream());
renderPage();
