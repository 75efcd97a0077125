import { showCluster } from "./cluster.js";
import { getElement } from "./dom.js";
import { showStream } from "./stream.js";

/** The token stays in this tab's session storage, and out of the URL and the history. */
const tokenKey = "baton-token";

let currentView = new AbortController();

function renderPage() {
  currentView.abort();
  currentView = new AbortController();
  const token = sessionStorage.getItem(tokenKey);
  const stream = new URLSearchParams(location.hash.slice(1)).get("stream");
  getElement("token-prompt", HTMLElement).hidden = Boolean(token);
  getElement("content", HTMLElement).hidden = !token;
  getElement("stream", HTMLElement).hidden = !stream;
  if (token) showCluster(token, currentView.signal);
  if (token && stream) showStream(stream, token, currentView.signal);
}

/**
 * Passes the text of a form's input to handleText on each submission, and clears the input.
 * @param {string} inputId
 * @param {(text: string) => void} handleText
 */
function bindInput(inputId, handleText) {
  const input = getElement(inputId, HTMLInputElement);
  input.form?.addEventListener("submit", (event) => {
    event.preventDefault();
    handleText(input.value.trim());
    input.value = "";
  });
}

bindInput("token", (token) => {
  sessionStorage.setItem(tokenKey, token);
  renderPage();
});
bindInput("stream-name", (stream) => {
  location.hash = new URLSearchParams({ stream }).toString();
});
addEventListener("hashchange", renderPage);
renderPage();
