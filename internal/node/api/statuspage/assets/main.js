import { fetchJSON, RequestError } from "./api.js";
import { searchRecordings } from "./broadcasts.js";
import { showCluster } from "./cluster.js";
import { getElement } from "./dom.js";
import { showStream } from "./stream.js";
import { showStreamList } from "./stream_list.js";

/** The token stays in this tab's session storage, and out of every URL. */
const tokenKey = "baton-token";

let clusterView = new AbortController();
let streamView = new AbortController();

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
 * Opens the stream with the name text. If there is none, it changes to the only stream that matches.
 * @param {string} text
 */
async function openMatch(text) {
  const formatHash = (/** @type {string} */ stream) => `#${new URLSearchParams({ stream })}`;
  const [token, signal] = [sessionStorage.getItem(tokenKey) ?? "", clusterView.signal];
  location.hash = formatHash(text);
  scrollToStream();
  try {
    const code = await fetchJSON(`v1/streams/${encodeURIComponent(text)}?limit=1`, token, signal).then(() => "", (/** @type {RequestError} */ error) => error.code);
    if (!["not_found", "bad_stream_name", "forbidden"].includes(code)) return;
    const { broadcasts, isComplete } = await searchRecordings(text, token, signal);
    if (isComplete && broadcasts.length === 1 && location.hash === formatHash(text)) location.replace(formatHash(broadcasts[0].stream));
  } catch (error) {
    if (!(error instanceof RequestError)) throw error; // The list reports a failed search.
  }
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
  renderSelectedStream();
  scrollToStream();
});
// A link to the stream that is open causes no hashchange.
getElement("list", HTMLElement).addEventListener("click", ({ target }) => target instanceof HTMLAnchorElement && target.hash === location.hash && scrollToStream());
renderPage();
