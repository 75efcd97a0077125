/** It exceeds the 20 s that a node takes at most for a playlist. */
const requestTimeoutMilliseconds = 25000;

const tokenAdvice = "Issue another with “baton token --stream '*' --action read”, and enter it above.";

/** @type {Record<string, string>} */
const tokenErrorMessages = {
  invalid_token: `This cluster does not accept the token: it is incomplete, or its signing key is unknown. ${tokenAdvice}`,
  token_expired: `The token has expired. ${tokenAdvice}`,
  token_revoked: `The token was revoked. ${tokenAdvice}`,
};

/** A failed request. Its code is that of the HTTP API, or "no_reply". */
export class RequestError extends Error {
  /**
   * @param {string} code
   * @param {string} message
   */
  constructor(code, message) {
    super(tokenErrorMessages[code] ?? message);
    this.code = code;
    this.isTokenError = code in tokenErrorMessages;
    this.isNodeError = ["no_reply", "no_quorum", "draining"].includes(code);
  }
}

/**
 * Returns what readBody makes of a successful reply. Any failure is a RequestError.
 * @template Body
 * @param {string | URL} url
 * @param {RequestInit & { signal: AbortSignal }} options
 * @param {(response: Response) => Promise<Body>} readBody
 */
export async function sendRequest(url, options, readBody) {
  let failure = new RequestError("no_reply", `The node at ${location.host} does not answer.`);
  try {
    const response = await fetch(url, { ...options, signal: AbortSignal.any([options.signal, AbortSignal.timeout(requestTimeoutMilliseconds)]) });
    if (response.ok) return await readBody(response);
    failure = new RequestError("no_reply", `A proxy at ${location.host} answered with HTTP status ${response.status}.`);
    const { code, message } = await response.json();
    if (code) failure = new RequestError(code, `${code}: ${message}`);
  } catch {
    // Browsers do not disclose the cause of a network error, so failure is the best description.
  }
  throw failure;
}

/**
 * @param {string} path
 * @param {string} token
 * @param {AbortSignal} signal
 */
export async function fetchJSON(path, token, signal, method = "GET") {
  // fetch reports an invalid header value like a network error.
  if (!/^[\w.-]+$/.test(token)) throw new RequestError("invalid_token", "");
  return sendRequest(path, { method, headers: { Authorization: `Bearer ${token}` }, signal }, (response) => response.json());
}

/** @param {number} milliseconds */
export function sleep(milliseconds) {
  return new Promise((resolve) => setTimeout(resolve, milliseconds));
}
