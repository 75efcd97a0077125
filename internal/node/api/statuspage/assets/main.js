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
bindInput("stream-name", (input) => {
  location.hash = new URLSearchParams({ stream: input.value.trim() }).toString();
});
addEventListener("hashchange", () => {
  renderSelectedStream();
  getElement("stream", HTMLElement).scrollIntoView({ block: "nearest" });
});
renderPage();
